//! The web console: three static files, and the data that they poll for.
//!
//! The page keeps the password in memory and sends it with each request, so there is no session to
//! store or steal, and no other site can act for a user.

mod activity;

use std::sync::Arc;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::routing::{MethodRouter, get};
use axum::{Json, Router};
use lg_mux::Lane;
use lg_types::Latencies;
use lg_types::cluster::{Control, NodeState};
use serde_json::{Value, json};

use self::activity::Listing;
use super::{Admin, Refusal, Shared, Site, metrics};

/// Even if some user's text were ever taken for markup, it could load and run nothing.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
                      img-src data:; form-action 'none'; frame-ancestors 'none'";

pub fn routes() -> Router<Arc<Site>> {
    Router::new()
        .route("/", file("text/html; charset=utf-8", include_str!("index.html")))
        .route("/console.js", file("text/javascript; charset=utf-8", include_str!("console.js")))
        .route("/console.css", file("text/css", include_str!("console.css")))
        .route("/api/login", get(|_: Admin| async { Json(true) }))
        .route("/api/readings", get(readings))
        .route("/api/contended", get(contended))
        .route("/api/queries", get(queries))
        .route("/api/statements", get(statements))
}

fn file(kind: &'static str, body: &'static str) -> MethodRouter<Arc<Site>> {
    get(([(header::CONTENT_TYPE, kind), (header::CONTENT_SECURITY_POLICY, POLICY)], body))
}

async fn readings(State(site): Shared, _: Admin) -> Json<Value> {
    let readings = metrics::read_all(&site.node).await;
    let members =
        site.node.plane.map().nodes.values().filter(|node| node.state != NodeState::Removed).count();
    let (lanes, bounds) = (Lane::ALL.map(Lane::name), Latencies::BOUNDS_MS);
    Json(json!({ "lanes": lanes, "bounds_ms": bounds, "members": members, "readings": readings }))
}

async fn contended(State(site): Shared, _: Admin) -> Json<Listing> {
    Json(activity::contended(&site).await)
}

async fn statements(State(site): Shared, _: Admin) -> Json<Listing> {
    Json(activity::statements(&site).await)
}

async fn queries(State(site): Shared, _: Admin) -> Result<Json<Listing>, Refusal> {
    let listing = activity::queries(&site).await;
    listing.map(Json).map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}")))
}
