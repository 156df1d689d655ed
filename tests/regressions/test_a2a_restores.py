"""A2A tasks of which a restore leaves no record."""

from contextlib import ExitStack

import pytest

from a2a_deployment import Deployment, build_message, get_failure_reason, stop_process
from federation import run_node_pair
from harness.checks import assert_promise


@pytest.mark.known_bug("6.7")
def test_restore_of_both_nodes_fails_a_task_of_restarted_gateways(tmp_path):
    with run_node_pair() as nodes, ExitStack() as stack:
        deployment = Deployment(stack, *nodes)
        for node in nodes:
            node.copy_data_to(tmp_path / node.directory.name)
        deployment.start_connector()
        deployment.call_method("SendMessage", build_message("INPUT_REQUIRED"))
        stop_process(deployment.connector)
        stop_process(deployment.exposer)
        for node in nodes:
            node.restore_data_from(tmp_path / node.directory.name)
        deployment.start_exposer()
        deployment.start_connector()
        task = deployment.get_task()
        assert_promise(get_failure_reason(task), task)
