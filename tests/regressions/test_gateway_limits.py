"""Card details that a node cannot list unchanged."""

import json


def test_card_details_are_unchanged_or_refused(cluster):
    node = cluster.start_node("a", cluster.start_hubs(2)[0])
    node.create_agent("alice")

    def publish_details(details):
        card = {"title": "title", "details": details}
        return node.send_request("/v1/directory/alice", card, "PUT")

    deepest = json.loads("[" * 100 + "]" * 100)
    for details in (deepest, [2**64 - 1, -(2**63), 1e20, str(10**20 + 1)], None):
        assert publish_details(details)[1]["card"]["details"] == details
    for details, cause in (([deepest], "100 levels"), ({"id": 10**20 + 1}, "64 bits")):
        status, response = publish_details(details)
        assert status == 400, response
        assert cause in response["error"]["message"]
