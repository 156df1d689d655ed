# 28.6 A small result is refused once half of the reserve is used

State: fixed

## Found by

An independent model that tested full disks, slow syncs and wrong clocks.

## Symptom

With 20 MiB of the reserve of 64 MiB left, a requester refused a result of 2 bytes. Its task failed as `deadline_exceeded`, while
the worker had `completed`.

## Cause

`lacks_capacity` (`inbox/admission/backpressure.rs:71`) always passes `ReservePurpose::Progress`, so an arriving terminal update never gets
the limit of an eighth.

## Fix

An update that sets a terminal state of an open task passes `ReservePurpose::Completion`, as it does in the outbox.

## Tests

`tests/regressions/test_resource_faults.py`: `test_small_result_arrives_with_a_third_of_the_reserve`.

## Cost

Such updates of up to 16 KiB may leave only an eighth of the reserve.
