//! Loading configuration files.

use std::time::Duration;

use zoweave_runtime::config::{CommonConfig, ConfigError, ConfigFile};

fn load_config(text: &str) -> Result<CommonConfig, ConfigError> {
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("hub.toml");
    std::fs::write(&path, text)?;
    let mut file = ConfigFile::load(&path)?;
    let config = CommonConfig::take_from(&mut file)?;
    file.reject_unknown_keys().map(|()| config)
}

#[test]
fn byte_order_mark_crlf_and_letter_case_do_not_matter() {
    let text = "\u{feff}notice_ttl = \"90s\"\r\n[peer_addresses]\r\nNorth = \"proxy:1\"\r\n";
    let config = load_config(text).unwrap();
    assert_eq!(config.settings.notice_ttl, Duration::from_secs(90));
    assert_eq!(config.peer_addresses["north"], "proxy:1");
}

#[test]
fn errors_name_the_key() {
    for (text, expected) in [
        ("notice_tll = \"1h\"", "unknown key \"notice_tll\""),
        ("message_ttl = 5", "invalid value for message_ttl"),
        ("notice_ttl = \"6ms\"", "notice_ttl = 6ms must be at least 6s"),
        ("notice_ttl = \"7h\"", "notice_ttl = 7h must be"),
    ] {
        let message = load_config(text).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}
