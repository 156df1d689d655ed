//! The reference pages name every configuration key and every command.

use clap::CommandFactory;
use zoweave::commands::Cli;
use zoweave_hub::server::HubDirectory;
use zoweave_node::server::NodeDirectory;
use zoweave_runtime::config::ConfigError;

fn read_page(name: &str) -> String {
    std::fs::read_to_string(format!("../../docs/{name}")).unwrap()
}

#[test]
fn configuration_page_names_every_key() {
    let directory = tempfile::tempdir().unwrap();
    let (path, page) = (directory.path(), read_page("configuration.md"));
    for file_name in [HubDirectory::CONFIG_FILE, NodeDirectory::CONFIG_FILE] {
        let text = "listen = '127.0.0.1:1'\nadmin_listen = '127.0.0.1:2'\nunknown = 1";
        std::fs::write(path.join(file_name), text).unwrap();
    }
    for error in [HubDirectory::load(path).unwrap_err(), NodeDirectory::load(path).unwrap_err()] {
        let ConfigError::UnknownKey { known_keys, .. } = error else { panic!("{error}") };
        for key in known_keys {
            let is_named = page.contains(&format!("`{key}`")) || page.contains(&format!("[{key}]"));
            assert!(is_named, "docs/configuration.md lacks the key {key}");
        }
    }
}

#[test]
fn command_line_page_names_every_command() {
    let page = read_page("cli.md");
    let assert_named = |names: &[&str]| {
        let has_all_names =
            |line: &str| names.iter().all(|name| line.split([' ', '`']).any(|word| word == *name));
        assert!(page.lines().any(has_all_names), "docs/cli.md lacks the command {names:?}");
    };
    for command in Cli::command().get_subcommands() {
        assert_named(&[command.get_name()]);
        for subcommand in command.get_subcommands() {
            assert_named(&[command.get_name(), subcommand.get_name()]);
        }
    }
}
