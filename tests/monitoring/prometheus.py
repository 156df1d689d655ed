"""A Prometheus server that scrapes a deployment."""

import json
import subprocess
import urllib.parse
import urllib.request
from contextlib import suppress
from typing import Any

from deployment import Deployment, Hub, reserve_address
from federation import REPOSITORY, TIMEOUT, Node, wait_until


class Prometheus:
    def __init__(self, deployment: Deployment, targets: list[Hub | Node], rules: str) -> None:
        """Returns once each of `targets` has two samples, which a rate needs."""
        directory = deployment.directory / "prometheus"
        directory.mkdir()
        addresses = [target.url.removeprefix("http://") for target in targets]
        config = {
            "global": {"scrape_interval": "500ms", "evaluation_interval": "250ms"},
            "rule_files": ["alerts.yml"],
            "scrape_configs": [{"job_name": "zoweave", "static_configs": [{"targets": addresses}]}],
        }
        (directory / "prometheus.yml").write_text(json.dumps(config))
        (directory / "alerts.yml").write_text(rules)
        self.address = reserve_address(deployment.stack)
        command = [
            f"{REPOSITORY}/.venv/bin/prometheus",
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=data",
            f"--web.listen-address={self.address}",
        ]
        process = deployment.stack.enter_context(subprocess.Popen(command, cwd=directory))
        deployment.stack.callback(process.kill)

        def has_samples() -> bool:
            with suppress(OSError):
                return len(self.run_query("count_over_time(zoweave_ready[5m]) > 1")) == len(targets)
            return False

        wait_until(has_samples)

    def run_query(self, expression: str) -> Any:
        """Returns the samples, each with its labels in `metric` and `[time, text]` in `value`."""
        query = urllib.parse.urlencode({"query": expression})
        url = f"http://{self.address}/api/v1/query?{query}"
        with urllib.request.urlopen(url, timeout=TIMEOUT) as response:
            return json.load(response)["data"]["result"]

    def list_active_rules(self) -> set[str]:
        """Includes the rules whose `for` has not passed yet."""
        return {sample["metric"]["alertname"] for sample in self.run_query("ALERTS")}
