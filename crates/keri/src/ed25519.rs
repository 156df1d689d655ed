//! Ed25519 verification with the rules of libsodium, which keripy uses.
//!
//! RFC 8032 accepts points of small order, for which anyone can sign without a private key.
//! aws-lc follows it, and already requires a canonical `S` and the cofactorless equation.

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};

use crate::Signature;

/// A 256-bit number, most significant half first.
type Coordinate = [u128; 2];

/// 2^255 - 19.
const FIELD_PRIME: Coordinate = [u128::MAX >> 1, u128::MAX - 18];
/// The y coordinates of the points of order 1, 2, 4 and 8.
const SMALL_ORDER_COORDINATES: [Coordinate; 5] = [
    [0, 1],
    [FIELD_PRIME[0], FIELD_PRIME[1] - 1],
    [0, 0],
    [0x05fc536d880238b13933c6d305acdfd5, 0xf098eff289f4c345b027b2c28f95e826],
    [0x7a03ac9277fdc74ec6cc392cfa53202a, 0x0f67100d760b3cba4fd84d3d706a17c7],
];

/// The only Ed25519 check in Zoweave, so that hubs, nodes and `log verify` always agree.
#[must_use]
pub fn verify_signature(key: &[u8; 32], message: &[u8], signature: &Signature) -> bool {
    is_acceptable_point(key)
        && is_acceptable_point(signature.first_chunk().expect("a signature starts with R"))
        && UnparsedPublicKey::new(&ED25519, key).verify(message, signature).is_ok()
}

fn is_acceptable_point(encoding: &[u8; 32]) -> bool {
    let [high, low] = [1, 0].map(|index| u128::from_le_bytes(encoding.as_chunks().0[index]));
    // The top bit is the sign of x.
    let y = [high & (u128::MAX >> 1), low];
    y < FIELD_PRIME && !SMALL_ORDER_COORDINATES.contains(&y)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_point([high, low]: Coordinate) -> [u8; 32] {
        *[low, high].map(u128::to_le_bytes).as_flattened().as_array().unwrap()
    }

    #[test]
    fn signature_that_needs_no_private_key_is_rejected() {
        let [identity, zero] = [[0, 1], [0, 0]].map(encode_point);
        let (mut base_point, one) = ([0x66; 32], identity);
        base_point[0] = 0x58;
        for key in SMALL_ORDER_COORDINATES.map(encode_point) {
            for signature in [[identity, zero], [base_point, one]] {
                // R = S * B verifies whenever the hash is a multiple of the key's order.
                let signature = signature.as_flattened().as_array().unwrap();
                let lenient_key = UnparsedPublicKey::new(&ED25519, key);
                let byte =
                    (0..=u8::MAX).find(|&byte| lenient_key.verify(&[byte], signature).is_ok());
                assert!(!verify_signature(&key, &[byte.unwrap()], signature), "{key:?}");
            }
        }
    }

    #[test]
    fn other_encodings_of_those_points_are_rejected() {
        let negated = SMALL_ORDER_COORDINATES.map(|[high, low]| [high | 1 << 127, low]);
        for y in negated.into_iter().chain([FIELD_PRIME, [FIELD_PRIME[0], FIELD_PRIME[1] + 1]]) {
            assert!(!is_acceptable_point(&encode_point(y)), "{y:x?}");
        }
    }
}
