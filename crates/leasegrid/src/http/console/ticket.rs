//! What a page keeps in place of the password, so that a reload need not ask for that again.
//!
//! A ticket is a signed time, so the node stores nothing, and may restart. It only lets its holder look. It travels in
//! a header and not in a cookie, so no other site can act for a user.

use std::sync::Arc;

use axum::Json;
use axum::extract::{FromRequestParts, State};
use axum::http::request::Parts;
use ring::hmac;
use serde_json::{Value, json};

use crate::http::{Admin, Refusal, Shared, Site, credential};

/// An open page keeps asking for new ones.
const TERM_SECONDS: u64 = 24 * 3600;

/// A request that carries a ticket, or the administrator's password.
pub struct Viewer;

impl FromRequestParts<Arc<Site>> for Viewer {
    type Rejection = Refusal;

    async fn from_request_parts(request: &mut Parts, site: &Arc<Site>) -> Result<Viewer, Refusal> {
        let end = verify(&site.secrets.load().text.ticket_key(), credential(request)?);
        if end.is_none_or(|end| end <= site.node.host.wall.now().as_secs()) {
            Admin::from_request_parts(request, site).await?;
        }
        Ok(Viewer)
    }
}

pub async fn issue(State(site): Shared, _: Viewer) -> Json<Value> {
    let ticket =
        sign(&site.secrets.load().text.ticket_key(), site.node.host.wall.now().as_secs() + TERM_SECONDS);
    Json(json!({ "node": site.node.host.node.0, "ticket": ticket }))
}

fn sign(key: &hmac::Key, end: u64) -> String {
    format!("{end}.{}", hex::encode(hmac::sign(key, end.to_string().as_bytes())))
}

/// When the ticket ends, if it is genuine.
fn verify(key: &hmac::Key, ticket: &str) -> Option<u64> {
    let (end, signature) = ticket.split_once('.')?;
    hmac::verify(key, end.as_bytes(), &hex::decode(signature).ok()?).ok()?;
    end.parse().ok()
}

#[test]
fn a_ticket_cannot_be_prolonged_or_outlast_its_key() {
    let [key, other] = [b"a", b"b"].map(|secret| hmac::Key::new(hmac::HMAC_SHA256, secret));
    let ticket = sign(&key, 100);
    assert_eq!([verify(&key, &ticket), verify(&other, &ticket)], [Some(100), None]);
    for forged in ["", "100.", &format!("9{ticket}"), &ticket[..ticket.len() - 2]] {
        assert_eq!(verify(&key, forged), None);
    }
}
