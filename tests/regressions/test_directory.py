"""Searches of a hub's directory."""


def test_cards_of_retired_agents_do_not_fill_the_page(cluster):
    node = cluster.start_node("node", cluster.start_hubs(3)[0])
    names = [f"agent-{index}" for index in range(25)]
    node.call_api("/v1/batch/agents", {"items": [{"name": name} for name in names]})
    for name in names:
        assert node.call_api(f"/v1/directory/{name}", {"title": name}, "PUT")["confirmed"]
    for name in names[5:]:
        node.call_api(f"/v1/agents/{name}/retirements", {})
    page = node.call_api("/v1/directory?query=&limit=6")
    assert [item["card"]["title"] for item in page["items"]] == names[:5]
    assert not page["truncated"]
