"""A late plan is not published while it would leave a group without valid notices."""


def test_late_plan_waits_for_the_home_hub(cluster):
    offset_file = cluster.directory / "offset"
    offset_file.write_text(str(7 * 3_600_000))
    home = cluster.start_hubs(7, clock_offset_file=str(offset_file))[0]
    cluster.start_node("node", home).create_agent("alice")
    home.stop()
    cluster.sign_change("replace-cosigner", home.name, cluster.list_cosigners(home)[-1].name)
    result = cluster.run_command("federation", "publish", "federation.json", check=False)
    assert result.returncode and "invalidates the notices of hub-0" in result.stderr

    home.start().wait_until_ready()
    cluster.run_command("federation", "publish", "federation.json")
