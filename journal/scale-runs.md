# 1,000 hubs and a platform, on separate machines

## The questions

One machine with 32 cores is saturated by 100 hubs, and cannot hold six hubs with 500,000 agents beside their load. So only separate machines can answer these:

1. Does `fleet/platform.toml` hold its required figures, and if not, what breaks first? The smallest setup is about 40 machines with 8 cores.
2. Does `fleet/design-target.toml` hold with one machine at half speed, and how much does a hub's CPU time per message grow from 40 hubs? That takes 125 machines with 8 cores.
   A run with fewer hubs at the same load per hub comes first, and the full size only once that passes.
3. Do both survive a real power loss and a lost data center at the peak?
