//! Stored passwords: `SCRAM-SHA-256$<iterations>:<salt>$<stored key>:<server key>`, as in PostgreSQL.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use pgwire::api::auth::sasl::scram::{SCRAM_ITERATIONS, ScramSecret};

/// Hashes a password, which takes milliseconds. One that a client has already hashed is kept.
pub fn verifier(password: &str) -> String {
    match secret(password) {
        Some(_) => password.to_owned(),
        None => postgres_protocol::password::scram_sha_256(password.as_bytes()),
    }
}

/// A verifier that no password matches. Its salt is as stable as a real one's, so a failed login does
/// not tell whether the role exists.
pub fn decoy_verifier(cluster_secret: &str, role: &str) -> String {
    let key = ring::hmac::Key::new(ring::hmac::HMAC_SHA256, cluster_secret.as_bytes());
    let salt = STANDARD.encode(&ring::hmac::sign(&key, role.as_bytes()).as_ref()[..16]);
    let no_key = STANDARD.encode([0; 32]);
    format!("SCRAM-SHA-256${SCRAM_ITERATIONS}:{salt}${no_key}:{no_key}")
}

pub(crate) fn secret(verifier: &str) -> Option<ScramSecret> {
    let (hashing, keys) = verifier.strip_prefix("SCRAM-SHA-256$")?.split_once('$')?;
    let ((iterations, salt), (stored_key, server_key)) = (hashing.split_once(':')?, keys.split_once(':')?);
    Some(ScramSecret::Verifier {
        iterations: iterations.parse().ok()?,
        salt: STANDARD.decode(salt).ok()?,
        stored_key: STANDARD.decode(stored_key).ok()?,
        server_key: STANDARD.decode(server_key).ok()?,
    })
}
