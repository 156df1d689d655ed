//! The interfaces that an agent card declares, in A2A 1.0 and 0.3.

use a2a::TRANSPORT_PROTOCOL_JSONRPC as JSON_RPC;
use hyper::Uri;
use hyper::http::uri::PathAndQuery;
use serde_json::{Map, Value};

pub(super) type Card = Map<String, Value>;

/// Clients before version 0.3 use the second path.
pub(super) const CARD_PATHS: [&str; 2] =
    ["/.well-known/agent-card.json", "/.well-known/agent.json"];

/// The list of interfaces and an interface's protocol field, in versions 1.0 and 0.3.
const INTERFACE_FIELDS: [(&str, &str); 2] =
    [("supportedInterfaces", "protocolBinding"), ("additionalInterfaces", "transport")];

/// Returns the URL paths of the card's JSON-RPC interfaces.
pub(super) fn list_interface_paths(card: &Card) -> Vec<String> {
    let listed_paths = INTERFACE_FIELDS.into_iter().flat_map(|fields| list_paths(card, fields));
    listed_paths.chain(get_main_path(card)).map(|path| path.path().to_owned()).collect()
}

/// Makes `card` describe the gateway at `origin`, so that no client calls the agent past it.
pub(super) fn rewrite_card(card: &mut Card, origin: &str) {
    if card.contains_key("url") {
        let path = get_main_path(card).or_else(|| list_paths(card, INTERFACE_FIELDS[1]).next());
        card.insert(
            "url".into(),
            path.map_or(origin.to_owned(), |path| format!("{origin}{path}")).into(),
        );
        card.insert("preferredTransport".into(), JSON_RPC.into());
    }
    for (list_field, protocol_field) in INTERFACE_FIELDS {
        let Some(Value::Array(interfaces)) = card.get_mut(list_field) else { continue };
        interfaces.retain_mut(|interface| {
            let Some(path) = get_interface_path(interface, protocol_field) else { return false };
            interface["url"] = format!("{origin}{path}").into();
            true
        });
    }
    if let Some(Value::Object(capabilities)) = card.get_mut("capabilities") {
        capabilities.insert("pushNotifications".into(), false.into());
    }
    // They cover the original URLs. The node has verified which agent sent the card.
    card.shift_remove("signatures");
}

fn list_paths(card: &Card, fields: (&str, &'static str)) -> impl Iterator<Item = PathAndQuery> {
    let (list_field, protocol_field) = fields;
    (card.get(list_field).and_then(Value::as_array).into_iter().flatten())
        .filter_map(move |interface| get_interface_path(interface, protocol_field))
}

fn get_interface_path(interface: &Value, protocol_field: &str) -> Option<PathAndQuery> {
    parse_path(&interface["url"]).filter(|_| is_json_rpc(&interface[protocol_field]))
}

/// Version 0.3 has its main interface at the top level, with JSON-RPC as the default.
fn get_main_path(card: &Card) -> Option<PathAndQuery> {
    parse_path(card.get("url")?).filter(|_| card.get("preferredTransport").is_none_or(is_json_rpc))
}

fn is_json_rpc(protocol: &Value) -> bool {
    protocol.as_str().is_some_and(|protocol| protocol.eq_ignore_ascii_case(JSON_RPC))
}

fn parse_path(url: &Value) -> Option<PathAndQuery> {
    let url: Uri = url.as_str()?.parse().ok()?;
    url.path_and_query().filter(|_| url.path().starts_with('/')).cloned()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn rewritten_card_offers_only_json_rpc_at_the_gateway() {
        let mut card: Card = serde_json::from_value(json!({
            "supportedInterfaces": [
                { "url": "agent.example:50051", "protocolBinding": "GRPC" },
                { "url": "https://agent.example?a=1", "protocolBinding": "JSONRPC", "tenant": "a" },
                "not an object",
            ],
            "url": "https://agent.example/rest",
            "preferredTransport": "HTTP+JSON",
            "additionalInterfaces": [{ "url": "https://agent.example/v0?b=%20", "transport": "JSONRPC" }],
            "capabilities": { "streaming": true, "pushNotifications": true },
            "signatures": [],
            "futureField": 1,
        }))
        .unwrap();
        assert_eq!(list_interface_paths(&card), ["/", "/v0"]);

        rewrite_card(&mut card, "http://local");
        let expected = json!({
            "supportedInterfaces":
                [{ "url": "http://local/?a=1", "protocolBinding": "JSONRPC", "tenant": "a" }],
            "url": "http://local/v0?b=%20",
            "preferredTransport": "JSONRPC",
            "additionalInterfaces": [{ "url": "http://local/v0?b=%20", "transport": "JSONRPC" }],
            "capabilities": { "streaming": true, "pushNotifications": false },
            "futureField": 1,
        });
        assert_eq!(Value::Object(card), expected);
    }
}
