# 11.20 Retired agents' cards fill a search without words

State: fixed

## Found by

An independent model that tested the libraries and gateways.

## Symptom

With 100 retired agents, a search with a limit of 20 returned one of 10 listed agents.

## Cause

The hub applied the limit before it removed the cards of former tips.

## Fix

The search reads on until the page is full, up to 1,000 cards. Every search moves the outdated cards that it meets out of the
index, so they use up that bound only once.

## Tests

In `tests/regressions/test_directory.py`: `test_cards_of_retired_agents_do_not_fill_the_page`.

## Cost

A search can write, once per outdated card.
