"""What a fault acts on."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from random import Random

from audit.harness.federation import Agent, Federation
from audit.harness.process import Process
from audit.workload.load import Load


@dataclass(frozen=True)
class Context:
    federation: Federation
    load: Load
    random: Random

    def draw_outage_s(self) -> float:
        """Return a duration on either side of the hub's 250 ms detach delay."""
        return self.random.choice((0.1, 1.0, 2.5)) * self.random.random()

    def choose_home_hub(self) -> Process:
        return self.federation.home_hubs[self.random.choice(self.federation.nodes)]

    def choose_agent_pair(self) -> list[Agent]:
        """Return two agents on different nodes."""
        nodes = self.random.sample(self.federation.nodes, 2)
        return [self.random.choice(self.federation.get_agents(node)) for node in nodes]


Fault = Callable[[Context], Awaitable[None]]
