//! What `drain`, `remove`, `maintenance`, `balance`, `scrub`, `finalize` and `accept-loss` ask of a node.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use lg_control::AdminError;
use lg_types::NodeId;
use lg_types::cluster::Control;

use super::listener::Deadline;
use super::{Admin, Refusal, Shared, Site};
use crate::loss::{self, Assessment};
use crate::scrub;

pub fn routes() -> Router<Arc<Site>> {
    Router::new()
        .route("/api/nodes/{id}/{action}", post(administer))
        .route("/api/maintenance/{id}/{seconds}", post(maintenance))
        .route("/api/balance/{action}", post(balance))
        .route("/api/scrubs/{id}", post(scrub))
        .route("/api/finalize", post(finalize))
        .route("/api/zoned-indexes", get(zoned_indexes))
        .route("/api/losses", get(assess))
        .route("/api/losses/{action}/{code}", post(accept))
}

async fn administer(
    State(site): Shared,
    _: Admin,
    Path((id, action)): Path<(u16, String)>,
) -> Result<(), Refusal> {
    let (plane, node) = (&site.node.plane, NodeId(id));
    let result = match action.as_str() {
        "drain" => plane.drain(node, true).await,
        "undrain" => plane.drain(node, false).await,
        "remove" => plane.remove(node).await,
        "check-removal" => plane.check_removal(node).await,
        _ => return Err(no_such_action()),
    };
    explain(&site, result).await
}

async fn maintenance(
    State(site): Shared,
    _: Admin,
    Path((id, seconds)): Path<(u16, u64)>,
) -> Result<(), Refusal> {
    let length = (seconds > 0).then(|| Duration::from_secs(seconds));
    explain(&site, site.node.plane.set_maintenance(NodeId(id), length).await).await
}

async fn balance(State(site): Shared, _: Admin, Path(action): Path<String>) -> Result<(), Refusal> {
    match action.as_str() {
        "pause" | "resume" => explain(&site, site.node.plane.pause_balancing(action == "pause").await).await,
        _ => Err(no_such_action()),
    }
}

async fn scrub(
    State(site): Shared,
    _: Admin,
    Path(id): Path<u64>,
) -> Result<Json<BTreeMap<u16, scrub::Answer>>, Refusal> {
    // An old map would leave nodes out, or have the command wait for dead ones.
    explain(&site, site.node.plane.refresh().await.map_err(|_| AdminError::Unavailable)).await?;
    Ok(Json(scrub::ask_all(&site.node, id).await))
}

async fn finalize(State(site): Shared, _: Admin) -> Result<String, Refusal> {
    if let Some(file) = site.secrets.load().text.key_for_anyone() {
        let reason = format!(
            "{} has a key that all nodes share, and that would let a removed machine join again from anywhere. \
             Give each node its own with `leasegrid init --ids`, as docs/secrets.md says under \"Replacing all the secrets\"",
            file.display()
        );
        return Err((StatusCode::CONFLICT, reason));
    }
    crate::finalize::prepare(&site).await.map_err(|cause| (StatusCode::CONFLICT, format!("{cause:#}")))?;
    explain(&site, site.node.plane.finalize().await.map(|version| version.to_string())).await
}

async fn zoned_indexes(State(site): Shared, _: Admin) -> Result<Json<lg_backup::zoned::Zoned>, Refusal> {
    let zoned = crate::finalize::zoned(&site).await;
    zoned.map(Json).map_err(|cause| (StatusCode::SERVICE_UNAVAILABLE, format!("{cause:#}")))
}

async fn assess(
    State(site): Shared,
    _: Admin,
    deadline: Extension<Deadline>,
) -> Result<Json<Assessment>, Refusal> {
    deadline.lift();
    explain(&site, loss::assess(&site).await.map(Json)).await
}

async fn accept(
    State(site): Shared,
    _: Admin,
    deadline: Extension<Deadline>,
    Path((action, code)): Path<(String, String)>,
) -> Result<Json<Vec<String>>, Refusal> {
    // Rewriting what is left may take hours, and ends by itself once nothing moves.
    deadline.lift();
    let result = match action.as_str() {
        "write-off" => loss::write_off(&site, &code).await.map(|()| Vec::new()),
        "forfeit" => loss::forfeit(&site, &code).await,
        _ => return Err(no_such_action()),
    };
    explain(&site, result.map(Json)).await
}

fn no_such_action() -> Refusal {
    (StatusCode::NOT_FOUND, "no such action".into())
}

async fn explain<T>(site: &Site, result: Result<T, AdminError>) -> Result<T, Refusal> {
    let reason = match result {
        Ok(value) => return Ok(value),
        Err(AdminError::Unavailable) => {
            return Err((StatusCode::SERVICE_UNAVAILABLE, site.node.plane.diagnose().await));
        }
        Err(AdminError::Refused(reason)) => reason,
        Err(AdminError::AtRisk(losses)) => loss::at_risk(site, &losses).await,
    };
    Err((StatusCode::CONFLICT, reason))
}
