//! The server's side of SCRAM-SHA-256 (RFC 5802).
//!
//! A password is stored as in PostgreSQL: `SCRAM-SHA-256$<iterations>:<salt>$<stored key>:<server key>`.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use lg_tls::certificate::Binding;
use lg_types::{Error, Result, error};
use ring::digest::{SHA256, digest};
use ring::hmac;

use crate::violation;

/// As in a [`verifier`].
const ITERATIONS: u32 = 4096;

fn sign(key: &[u8], text: &str) -> hmac::Tag {
    hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), text.as_bytes())
}

pub fn wrong_password(role: &str) -> Error {
    error!(INVALID_PASSWORD, "password authentication failed for user \"{role}\"")
}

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
    let salt = STANDARD.encode(&sign(cluster_secret.as_bytes(), role).as_ref()[..16]);
    let no_key = STANDARD.encode([0; 32]);
    format!("SCRAM-SHA-256${ITERATIONS}:{salt}${no_key}:{no_key}")
}

pub(crate) struct Secret {
    iterations: usize,
    salt: Vec<u8>,
    stored_key: Vec<u8>,
    server_key: Vec<u8>,
}

pub(crate) fn secret(verifier: &str) -> Option<Secret> {
    let (hashing, keys) = verifier.strip_prefix("SCRAM-SHA-256$")?.split_once('$')?;
    let ((iterations, salt), (stored_key, server_key)) = (hashing.split_once(':')?, keys.split_once(':')?);
    Some(Secret {
        iterations: iterations.parse().ok()?,
        salt: STANDARD.decode(salt).ok()?,
        stored_key: STANDARD.decode(stored_key).ok()?,
        server_key: STANDARD.decode(server_key).ok()?,
    })
}

pub(crate) fn nonce() -> Result<String> {
    let random = ring::rand::generate::<[u8; 18]>(&ring::rand::SystemRandom::new());
    Ok(STANDARD.encode(random.map_err(|_| Error::internal("the system gave no randomness"))?.expose()))
}

pub(crate) struct Challenge<'a> {
    pub text: String,
    secret: &'a Secret,
    /// The client's first message, without its header.
    request: &'a str,
    /// The binding and the nonce, with which its answer must begin.
    echo: String,
}

impl Secret {
    /// The reply to a client's `first` message. Its role is the one in its startup packet, so its name here is passed over.
    pub fn challenge<'a>(
        &'a self,
        first: &'a [u8],
        binding: Option<&Binding>,
        nonce: &str,
    ) -> Result<Challenge<'a>> {
        let malformed = || violation("malformed SCRAM message");
        let (flag, request) =
            str::from_utf8(first).map_err(violation)?.split_once(",,").ok_or_else(malformed)?;
        let hash: &[u8] = match (flag, binding) {
            ("p=tls-server-end-point", Some(binding)) => &binding.hash,
            ("y", Some(binding)) if binding.is_standard => {
                return Err(violation("the offer of channel binding did not reach the client"));
            }
            ("y" | "n", _) => &[],
            _ => return Err(violation("this connection does not have that channel binding")),
        };
        let own = request.strip_prefix("n=").and_then(|rest| rest.split(',').nth(1)?.strip_prefix("r="));
        let nonce =
            [own.filter(|own| own.bytes().all(|byte| byte.is_ascii_graphic())).ok_or_else(malformed)?, nonce]
                .concat();
        Ok(Challenge {
            text: format!("r={nonce},s={},i={}", STANDARD.encode(&self.salt), self.iterations),
            secret: self,
            request,
            echo: format!("c={},r={nonce},", STANDARD.encode([flag.as_bytes(), b",,", hash].concat())),
        })
    }
}

impl Challenge<'_> {
    /// The server's own proof, if `answer` has the client's.
    pub fn sign_if_met(&self, answer: &[u8]) -> Option<String> {
        let answer = str::from_utf8(answer).ok().filter(|answer| answer.starts_with(&self.echo))?;
        let (signed, proof) = answer.rsplit_once(",p=")?;
        let mut client_key: [u8; 32] = STANDARD.decode(proof).ok()?.try_into().ok()?;
        let (Secret { stored_key, server_key, .. }, all) =
            (self.secret, [self.request, &self.text, signed].join(","));
        client_key.iter_mut().zip(sign(stored_key, &all).as_ref()).for_each(|(byte, mask)| *byte ^= mask);
        // The time that it takes to compare digests says nothing of the key.
        (digest(&SHA256, &client_key).as_ref() == stored_key)
            .then(|| format!("v={}", STANDARD.encode(sign(server_key, &all))))
    }
}

#[cfg(test)]
mod tests {
    use postgres_protocol::authentication::sasl::{ChannelBinding, ScramSha256};

    use super::*;

    fn logs_in(password: &str, wish: ChannelBinding, is_standard: Option<bool>) -> bool {
        let binding = is_standard.map(|is_standard| Binding { hash: vec![1; 48], is_standard });
        let (secret, mut client) =
            (secret(&verifier("right")).unwrap(), ScramSha256::new(password.as_bytes(), wish));
        let first = client.message().to_vec();
        let Ok(challenge) = secret.challenge(&first, binding.as_ref(), "fresh") else { return false };
        client.update(challenge.text.as_bytes()).unwrap();
        let answer = client.message().to_vec();
        let later = secret.challenge(&first, binding.as_ref(), "later").unwrap();
        assert_eq!(later.sign_if_met(&answer), None);
        for at in 0..answer.len() {
            let mut changed = answer.clone();
            changed[at] ^= 16;
            assert_eq!([&changed, &answer[..at]].map(|own| challenge.sign_if_met(own)), [None, None]);
        }
        challenge.sign_if_met(&answer).map(|proof| client.finish(proof.as_bytes()).unwrap()).is_some()
    }

    #[test]
    fn a_login_needs_the_password_and_the_same_certificate_at_both_ends() {
        let bound = |byte| ChannelBinding::tls_server_end_point(vec![byte; 48]);
        for offer in [None, Some(false), Some(true)] {
            assert!(logs_in("right", ChannelBinding::unsupported(), offer));
            assert!(!logs_in("wrong", ChannelBinding::unsupported(), offer));
            assert_eq!(logs_in("right", ChannelBinding::unrequested(), offer), offer != Some(true));
            assert_eq!(logs_in("right", bound(1), offer), offer.is_some());
            assert!(!logs_in("right", bound(2), offer) && !logs_in("wrong", bound(1), offer));
        }
    }

    #[test]
    fn a_malformed_first_message_is_refused() {
        let secret = secret(&decoy_verifier("secret", "role")).unwrap();
        for first in [
            "",
            "n,,",
            "n,,n=",
            "n,,r=a",
            "n,a=b,n=,r=a",
            "n,,m=x,n=,r=a",
            "n,,n=,r=\0",
            "p=tls-unique,,n=,r=a",
        ] {
            assert!(secret.challenge(first.as_bytes(), None, "").is_err(), "{first}");
        }
    }
}
