# Never collapse

## Problem

Under overload a hub left its cheap path. A link's window was 32 MiB, about 20,000 messages, so 15 nodes could queue 20 s of a hub's work.
Each envelope that waited for over a second was stored, acknowledged at once, and read back later. The prompt acknowledgement let its sender transmit more.
