# 23.2 A removed hub keeps its tunnels and its tickets' links

State: fixed

## Found by

A model's [security review](../security-review.md#tunnels-tickets-and-views).

## Symptom

After a hub's removal, its open tunnels and the links that had joined with its tickets kept working.

## Cause

A ticket is checked when its link opens, and a removal closed only the links with the hub's own key.

## Fix

A new federation version closes every tunnel and node link that an unlisted hub admitted.

## Tests

`removal_of_a_hub_ends_the_tunnels_and_links_of_its_tickets` in `tunnels.rs`.

## Cost

None.
