//! Finds the calls that an agent could take for the configuration of a webhook.
//!
//! The agent gets the body unchanged, so the check must cover each way in which its parser may read
//! it: any of several equal keys, any letter case, snake case, and fields by position.

use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

/// `request` is a valid JSON object.
pub(super) fn may_configure_webhook(request: &str) -> bool {
    has_member(request, |name, value| match name {
        "method" => serde_json::from_str::<String>(value)
            .is_ok_and(|method| names_push_notifications(&normalize_name(&method))),
        "params" => has_member(value, |name, configuration| {
            name == "configuration"
                && has_member(configuration, |name, value| {
                    names_push_notifications(name) && value != "null"
                })
        }),
        _ => false,
    })
}

fn names_push_notifications(normalized_name: &str) -> bool {
    normalized_name.contains("pushnotification")
}

/// Converting to upper case first folds characters such as U+017F, which Go takes for an `s`.
fn normalize_name(name: &str) -> String {
    name.replace('_', "").to_uppercase().to_lowercase()
}

/// Whether `is_match` holds for the normalized name and the JSON text of some member of `json`.
/// An element of an array has no name, and so may be any member.
fn has_member(json: &str, is_match: fn(&str, &str) -> bool) -> bool {
    match json.strip_prefix('[') {
        Some(elements) => elements.trim_start() != "]",
        None => serde_json::Deserializer::from_str(json)
            .deserialize_map(MemberVisitor(is_match))
            .unwrap_or(false),
    }
}

struct MemberVisitor(fn(&str, &str) -> bool);

impl<'de> Visitor<'de> for MemberVisitor {
    type Value = bool;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a JSON object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<bool, A::Error> {
        let mut has_match = false;
        while let Some((name, value)) = members.next_entry::<String, &RawValue>()? {
            has_match |= self.0(&normalize_name(&name), value.get());
        }
        Ok(has_match)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn webhook_is_found_in_each_spelling() {
        for request in [
            r#"{"method":"tasks/pushNotificationConfig/set"}"#,
            r#" {"method":"GetTask","Method":"CreateTaskPushNotificationConfig"}"#,
            r#"{"params":{"configuration":{"task_push_notification_config":{}}}}"#,
            r#"{"Params":{"configuration":{"pushNotificationConfig":{}}}}"#,
            r#"{"paramſ":{"configuration":{"pu\u017fhNotificationConfig":{}}}}"#,
            r#"{"params":{"configuration":{"pushNotificationConfig":{}},"configuration":{}}}"#,
            r#"{"params": [{}, {"pushNotificationConfig":{}}]}"#,
        ] {
            assert!(may_configure_webhook(request), "{request}");
        }
    }

    #[test]
    fn other_calls_pass() {
        for request in [
            r#"{"params":{"configuration":{"pushNotificationConfig": null }}}"#,
            r#"{"params":{"message":{"pushNotificationConfig":{}},"configuration":null}}"#,
            r#"{"method":"GetExtendedAgentCard","params":[ ]}"#,
        ] {
            assert!(!may_configure_webhook(request), "{request}");
        }
    }
}
