//! What a node serves over HTTP.

pub mod client;

use std::sync::Arc;

use axum::extract::{FromRequestParts, Path, State};
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use axum::routing::{get, post};
use axum::{Json, Router};
use lg_control::{AdminError, Plane};
use lg_types::cluster::{Control, Member, NodeState};
use lg_types::{Host, NodeId, TableId};
use tokio::net::TcpListener;

use crate::secrets::Secrets;
use crate::status::Status;

pub struct Node {
    pub host: Arc<Host>,
    pub plane: Arc<Plane>,
    pub secrets: Arc<Secrets>,
}

type Shared = State<Arc<Node>>;
type Refusal = (StatusCode, String);

pub fn serve(listener: TcpListener, node: Node) {
    let routes = Router::new()
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(ready))
        .route("/api/status", get(status))
        .route("/api/nodes/{id}/{action}", post(administer));
    tokio::spawn(axum::serve(listener, routes.with_state(Arc::new(node))).into_future());
}

/// Whether a load balancer should send clients here.
async fn ready(State(node): Shared) -> Result<&'static str, Refusal> {
    let (map, me) = (node.plane.map(), Member { node: node.host.node, boot: node.host.boot });
    let reason = if map.version == 0 {
        format!("not joined: {}", node.plane.obstacle())
    } else if !map.is_live(me) {
        "the cluster takes this node for dead".into()
    } else if map.nodes[&me.node].state == NodeState::Stopping {
        "stopping".into()
    } else if !map.tables.contains_key(&TableId::CATALOG) {
        format!("the cluster has fewer than {} nodes", lg_control::MIN_NODES)
    } else {
        return Ok("ready\n");
    };
    Err((StatusCode::SERVICE_UNAVAILABLE, reason + "\n"))
}

async fn status(State(node): Shared, _: Admin) -> Json<Status> {
    Json(Status::gather(&node.plane).await)
}

async fn administer(
    State(node): Shared,
    _: Admin,
    Path((id, action)): Path<(u16, String)>,
) -> Result<(), Refusal> {
    let result = match action.as_str() {
        "drain" => node.plane.drain(NodeId(id), true).await,
        "undrain" => node.plane.drain(NodeId(id), false).await,
        "remove" => node.plane.remove(NodeId(id)).await,
        _ => return Err((StatusCode::NOT_FOUND, "no such action".into())),
    };
    result.map_err(|error| match error {
        AdminError::Refused(reason) => (StatusCode::CONFLICT, reason),
        AdminError::Unavailable => (StatusCode::SERVICE_UNAVAILABLE, node.plane.obstacle()),
    })
}

/// A request that carries the administrator's password.
struct Admin;

impl FromRequestParts<Arc<Node>> for Admin {
    type Rejection = Refusal;

    async fn from_request_parts(request: &mut Parts, node: &Arc<Node>) -> Result<Admin, Refusal> {
        let header = request.headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
        let password = header.and_then(|header| header.strip_prefix("Bearer "));
        let known = password.is_some_and(|password| node.secrets.is_password(password));
        known.then_some(Admin).ok_or((StatusCode::UNAUTHORIZED, "the password is wrong".into()))
    }
}
