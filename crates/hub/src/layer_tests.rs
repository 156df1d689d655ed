//! Checks that the hub's modules import only downwards.

use std::path::Path;

/// From the bottom up. The modules of one layer may import each other.
const LAYERS: &[&[&str]] = &[
    &["table_ids", "event"],
    // What a `Context` holds. Their methods take a `Context` in turn.
    &[
        "clocks",
        "config",
        "context",
        "invitation_policies",
        "limits",
        "links",
        "measurements",
        "predecessor",
        "primaries",
    ],
    &["access_pages", "access_relay", "store_owner"],
    &["witness"],
    &["broadcast"],
    &["lookup"],
    &["views"],
    &["sessions"],
    &["registers"],
    &["relay"],
    &["federation"],
    &["directory"],
    &["access_lists"],
    &["health"],
    &["inspection", "migrations", "status"],
    &["command"],
    &["machine"],
    &["server"],
];

fn find_layer(module: &str) -> Option<usize> {
    LAYERS.iter().position(|layer| layer.contains(&module))
}

fn read_sources(path: &Path) -> String {
    if path.is_dir() {
        path.read_dir().unwrap().map(|entry| read_sources(&entry.unwrap().path())).collect()
    } else if path.ancestors().take(2).any(|path| path.file_stem().unwrap() == "tests") {
        String::new()
    } else {
        std::fs::read_to_string(path).unwrap()
    }
}

#[test]
fn modules_import_only_downwards() {
    for entry in Path::new(env!("CARGO_MANIFEST_DIR")).join("src").read_dir().unwrap() {
        let path = entry.unwrap().path();
        let module = path.file_stem().unwrap().to_str().unwrap();
        if ["lib", "layer_tests"].contains(&module) {
            continue;
        }
        let layer = find_layer(module).unwrap_or_else(|| panic!("LAYERS lacks {module}"));
        let sources = read_sources(&path);
        let code = sources.lines().filter(|line| !line.trim_start().starts_with("//"));
        for item in code.flat_map(|line| line.split("crate::").skip(1)) {
            let imported = item.split([':', ';']).next().unwrap();
            assert!(find_layer(imported) <= Some(layer), "{module} imports {imported}");
        }
    }
}
