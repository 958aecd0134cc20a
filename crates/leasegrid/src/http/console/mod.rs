//! The web console: static files, and the data that they poll for.

mod activity;
mod jobs;
mod logouts;
mod ticket;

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
pub use self::logouts::Logouts;
pub use self::ticket::Viewer;
use super::{Refusal, Shared, Site, metrics};

/// Even if some user's text were ever taken for markup, it could load and run nothing.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
                      img-src data:; form-action 'none'; frame-ancestors 'none'";

const SCRIPT: &str = "text/javascript; charset=utf-8";

pub fn routes() -> Router<Arc<Site>> {
    Router::new()
        .route("/", file("text/html; charset=utf-8", include_str!("index.html")))
        .route("/console.js", file(SCRIPT, include_str!("console.js")))
        .route("/api.js", file(SCRIPT, include_str!("api.js")))
        .route("/nodes.js", file(SCRIPT, include_str!("nodes.js")))
        .route("/page.js", file(SCRIPT, include_str!("page.js")))
        .route("/plots.js", file(SCRIPT, include_str!("plots.js")))
        .route("/console.css", file("text/css", include_str!("console.css")))
        .route("/api/login", get(ticket::issue))
        .route("/api/logout", get(ticket::log_out))
        .route("/api/readings", get(readings))
        .route("/api/contended", get(contended))
        .route("/api/queries", get(queries))
        .route("/api/statements", get(statements))
        .route("/api/jobs", get(jobs))
}

fn file(kind: &'static str, body: &'static str) -> MethodRouter<Arc<Site>> {
    get(([(header::CONTENT_TYPE, kind), (header::CONTENT_SECURITY_POLICY, POLICY)], body))
}

async fn readings(State(site): Shared, _: Viewer) -> Json<Value> {
    let readings = metrics::read_all(&site.node).await;
    let members =
        site.node.plane.map().nodes.values().filter(|node| node.state != NodeState::Removed).count();
    let (lanes, bounds) = (Lane::ALL.map(Lane::name), Latencies::BOUNDS_MS);
    Json(json!({ "lanes": lanes, "bounds_ms": bounds, "members": members, "readings": readings }))
}

async fn contended(State(site): Shared, _: Viewer) -> Json<Listing> {
    Json(activity::contended(&site).await)
}

async fn statements(State(site): Shared, _: Viewer) -> Json<Listing> {
    Json(activity::statements(&site).await)
}

async fn jobs(State(site): Shared, _: Viewer) -> Json<Listing> {
    Json(jobs::list(&site).await)
}

async fn queries(State(site): Shared, _: Viewer) -> Result<Json<Listing>, Refusal> {
    let listing = activity::queries(&site).await;
    listing.map(Json).map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}")))
}
