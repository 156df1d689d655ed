//! The names and tokens of sub-agents, which the node checks without storing anything.
//!
//! A name is `sub_`, a digest of the root parent's name, and one random segment per generation. So
//! it shows whose tokens cover it. A token authenticates a name and an expiry with the digest of
//! the stored token from which it derives, and so is revoked together with that.

use zoweave_protocol::{Digest, Name, Timestamp, codec};

const PREFIX: &str = "sub_";
/// 60 bits. The longest chain has five segments, which fill a name.
const SEGMENT_LENGTH: usize = 12;
const ALPHABET: &[u8; 32] = b"0123456789abcdefghjkmnpqrstvwxyz";

/// The unverified content of a sub-agent's token: `[ISSUER:]NAME~EXPIRY~MAC`.
pub(super) struct SubAgentToken {
    pub agent: Name,
    pub expires_at: Timestamp,
    mac: String,
}

impl SubAgentToken {
    pub fn sign(issuer_digest: Digest, agent: Name, expires_at: Timestamp) -> Self {
        let input =
            codec::encode(&("zoweave/4/sub-agent-token", issuer_digest, &agent, expires_at));
        Self { agent, expires_at, mac: hex::encode(Digest::hash_bytes(&input).0) }
    }

    /// `text` is the part after the issuer's name.
    pub fn parse(text: &str) -> Option<Self> {
        let [agent, expires_at, mac] = *text.splitn(3, '~').collect::<Vec<_>>() else {
            return None;
        };
        let agent = agent.parse().ok().filter(is_sub_agent_name)?;
        Some(Self { agent, expires_at: Timestamp(expires_at.parse().ok()?), mac: mac.to_owned() })
    }

    /// It compares digests, so timing reveals no prefix.
    pub fn verify(&self, issuer_digest: Digest, issuer_scope: Option<&Name>) -> bool {
        let expected = Self::sign(issuer_digest, self.agent.clone(), self.expires_at);
        Digest::hash_bytes(expected.mac.as_bytes()) == Digest::hash_bytes(self.mac.as_bytes())
            && issuer_scope.is_none_or(|scope| is_descendant(&self.agent, scope))
    }

    pub fn format_text(&self, issuer: Option<&Name>) -> String {
        let issuer = issuer.map(|name| format!("{name}:")).unwrap_or_default();
        format!("{issuer}{}~{}~{}", self.agent, self.expires_at.0, self.mac)
    }
}

/// Returns `None` if `parent` is in the last generation.
pub(super) fn generate_sub_agent_name(parent: &Name) -> Option<Name> {
    let segment = encode_segment(&zoweave_runtime::process::generate_seed());
    (format_name_prefix(parent) + &segment).parse().ok()
}

/// Whether `agent` is a sub-agent of `ancestor`, or of one of its descendants.
pub(super) fn is_descendant(agent: &Name, ancestor: &Name) -> bool {
    agent != ancestor
        && is_sub_agent_name(agent)
        && agent.starts_with(&format_name_prefix(ancestor))
}

fn is_sub_agent_name(name: &Name) -> bool {
    name.strip_prefix(PREFIX).is_some_and(|segments| {
        segments.len() >= 2 * SEGMENT_LENGTH
            && segments.len().is_multiple_of(SEGMENT_LENGTH)
            && segments.bytes().all(|byte| ALPHABET.contains(&byte))
    })
}

pub(super) fn read_wall_time() -> Timestamp {
    Timestamp(std::time::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_millis() as u64))
}

fn format_name_prefix(parent: &Name) -> String {
    match is_sub_agent_name(parent) {
        true => parent.to_string(),
        false => PREFIX.to_owned() + &encode_segment(&Digest::hash_bytes(parent.as_bytes()).0),
    }
}

fn encode_segment(bytes: &[u8; 32]) -> String {
    let to_digit = |&byte: &u8| char::from(ALPHABET[usize::from(byte) % ALPHABET.len()]);
    bytes[..SEGMENT_LENGTH].iter().map(to_digit).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn name_descends_only_from_its_ancestors_for_four_generations() {
        let (root, other): (Name, Name) = ("root".parse().unwrap(), "other".parse().unwrap());
        let names = Vec::from_iter(std::iter::successors(Some(root), generate_sub_agent_name));
        assert_eq!(names.len(), 1 + zoweave_protocol::delegation::MAX_CHAIN_LENGTH);
        let sibling = generate_sub_agent_name(&names[0]).unwrap();
        for (index, name) in names.iter().enumerate() {
            assert!(!is_descendant(name, &other) && !is_descendant(name, &sibling));
            for (ancestor_index, ancestor) in names.iter().enumerate() {
                assert_eq!(is_descendant(name, ancestor), ancestor_index < index);
            }
        }
    }

    #[test]
    fn token_is_bound_to_its_issuer_its_name_and_its_expiry() {
        let (parent, other): (Name, Name) = ("parent".parse().unwrap(), "other".parse().unwrap());
        let [agent, sibling] = [(); 2].map(|()| generate_sub_agent_name(&parent).unwrap());
        let text = SubAgentToken::sign(Digest::MIN, agent.clone(), Timestamp(5)).format_text(None);
        let verify =
            |text: &str, digest, scope| SubAgentToken::parse(text).unwrap().verify(digest, scope);
        assert!(verify(&text, Digest::MIN, None) && verify(&text, Digest::MIN, Some(&parent)));
        assert!(!verify(&text, Digest::MAX, None));
        assert!(!verify(&text, Digest::MIN, Some(&other)));
        assert!(!verify(&text.replace("~5~", "~6~"), Digest::MIN, None));
        assert!(!verify(&text.replace(agent.as_str(), &sibling), Digest::MIN, None));
    }
}
