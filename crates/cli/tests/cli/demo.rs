//! `zoweave demo`.

use crate::support::build_command;

#[test]
fn demo_passes_and_removes_its_files() {
    let directory = tempfile::tempdir().unwrap();
    let output =
        build_command(directory.path(), "demo").env("TMPDIR", directory.path()).output().unwrap();

    assert!(output.status.success(), "{output:?}");
    assert!(output.stdout.ends_with(b"Every step had the expected result.\n"));
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}
