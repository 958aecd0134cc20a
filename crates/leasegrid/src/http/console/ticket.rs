//! What a page keeps in place of the password, so that a reload need not ask for that again.
//!
//! A ticket is a login's random name and a time, both signed, so the node may restart. It only lets its holder look.
//! It travels in a header and not in a cookie, so no other site can act for a user.

use std::sync::Arc;

use axum::Json;
use axum::extract::{FromRequestParts, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use lg_types::Host;
use ring::hmac;
use serde_json::{Value, json};

use crate::http::{Admin, Refusal, Shared, Site, credential};
use crate::secrets::random_text;

/// An open page keeps asking for new ones.
const TERM_SECONDS: u64 = 24 * 3600;

/// A request that carries a ticket, or the administrator's password.
pub struct Viewer {
    /// That of its ticket.
    login: Option<String>,
}

impl FromRequestParts<Arc<Site>> for Viewer {
    type Rejection = Refusal;

    async fn from_request_parts(request: &mut Parts, site: &Arc<Site>) -> Result<Viewer, Refusal> {
        let login = verify(&key(site), credential(request)?)
            .filter(|&(login, end)| {
                end > site.node.host.wall.now().as_secs() && !site.logouts.voids(login, end)
            })
            .map(|(login, _)| login.to_owned());
        if login.is_none() {
            Admin::from_request_parts(request, site).await?;
        }
        Ok(Viewer { login })
    }
}

pub async fn issue(State(site): Shared, viewer: Viewer) -> Result<Json<Value>, Refusal> {
    let (login, host) = (viewer.login.map_or_else(random_text, Ok).map_err(failure)?, &site.node.host);
    Ok(Json(json!({ "node": host.node.0, "ticket": sign(&key(&site), &login, end_of_new(host)) })))
}

/// Ends every ticket of the login, also those for which a copy has been exchanged.
pub async fn log_out(State(site): Shared, viewer: Viewer) -> Result<Json<()>, Refusal> {
    if let Some(login) = &viewer.login {
        site.logouts.add(login, &site.node.host).await.map_err(failure)?;
    }
    Ok(Json(()))
}

pub(super) fn end_of_new(host: &Host) -> u64 {
    host.wall.now().as_secs() + TERM_SECONDS
}

fn failure(error: anyhow::Error) -> Refusal {
    (StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}"))
}

fn key(site: &Site) -> hmac::Key {
    site.secrets.load().text.ticket_key(site.node.host.node)
}

fn sign(key: &hmac::Key, login: &str, end: u64) -> String {
    let signed = format!("{login}.{end}");
    format!("{signed}.{}", hex::encode(hmac::sign(key, signed.as_bytes())))
}

/// The ticket's login and end, if it is genuine.
fn verify<'a>(key: &hmac::Key, ticket: &'a str) -> Option<(&'a str, u64)> {
    let (signed, signature) = ticket.rsplit_once('.')?;
    hmac::verify(key, signed.as_bytes(), &hex::decode(signature).ok()?).ok()?;
    let (login, end) = signed.split_once('.')?;
    Some((login, end.parse().ok()?))
}

#[test]
fn a_ticket_cannot_be_changed_or_outlast_its_key() {
    let [key, other] = [b"a", b"b"].map(|secret| hmac::Key::new(hmac::HMAC_SHA256, secret));
    let ticket = sign(&key, "x", 100);
    assert_eq!([verify(&key, &ticket), verify(&other, &ticket)], [Some(("x", 100)), None]);
    for forged in
        ["", "x.100.", &ticket.replace("x.", "x.9"), &format!("y{ticket}"), &ticket[..ticket.len() - 2]]
    {
        assert_eq!(verify(&key, forged), None);
    }
}
