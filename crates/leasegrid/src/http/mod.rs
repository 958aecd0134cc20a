//! What a node serves over HTTP. Health checks and metrics hold no user data and need no login.

mod admin;
pub mod client;
mod console;
mod listener;
mod metrics;

use std::sync::Arc;

use arc_swap::ArcSwap;
use axum::Json;
use axum::extract::{FromRequestParts, State};
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use lg_types::cluster::{Control, Member, NodeState};
use lg_types::{TableId, release};
use tokio::net::TcpListener;

pub use self::console::Logouts;
pub use self::listener::Tls;
use crate::secrets::Checked;
use crate::status::Status;

pub struct Site {
    pub node: Arc<lg_node::Node>,
    pub secrets: Arc<ArcSwap<Checked>>,
    pub sql_addr: String,
    pub inventory: lg_sql::Inventory,
    pub usage: Arc<lg_sql::Usage>,
    pub dir: std::path::PathBuf,
    pub logouts: Logouts,
}

impl Site {
    /// As the administrator, to this node.
    pub async fn connect(&self) -> lg_types::Result<lg_client::Client> {
        let url: lg_client::Url = self.secrets.load().text.url(&self.sql_addr).parse()?;
        lg_client::Client::connect(&url.for_whole_cluster()).await
    }
}

type Shared = State<Arc<Site>>;
type Refusal = (StatusCode, String);

/// The header in which a command names its release.
const RELEASE: &str = "Leasegrid-Release";
/// The one in which it lists the versions that it speaks.
const SPEAKS: &str = "Leasegrid-Speaks";
pub const SECRETS: &str = "/api/secrets";
pub const STATUS: &str = "/api/status";

pub fn serve(listener: TcpListener, site: Site) {
    let site = Arc::new(site);
    metrics::serve_readings(&site);
    let routes = console::routes()
        .merge(admin::routes())
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(ready))
        .route("/metrics", get(scrape))
        .route(
            "/api/release",
            get(|State(site): Shared, _: Admin| async move { site.node.host.release.name.clone() }),
        )
        .route(
            SECRETS,
            get(|State(site): Shared, _: Admin| async move { site.secrets.load().text.fingerprint() }),
        )
        .route(STATUS, get(status));
    let secrets = site.secrets.clone();
    let tls = move || secrets.load().http.clone();
    tokio::spawn(listener::accept(listener, tls, routes.with_state(site)));
}

async fn scrape(State(site): Shared) -> impl IntoResponse {
    let kind = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    ([(header::CONTENT_TYPE, kind)], metrics::scrape(&site).await)
}

/// Whether a load balancer should send clients here.
async fn ready(State(site): Shared) -> Result<&'static str, Refusal> {
    let (map, me) = (site.node.plane.map(), Member { node: site.node.host.node, boot: site.node.host.boot });
    let reason = if map.version == 0 {
        format!("not joined: {}", site.node.plane.obstacle())
    } else if !map.is_live(me) {
        "the cluster takes this node for dead".into()
    } else if let state @ (NodeState::Stopping | NodeState::Slow | NodeState::Stalled) = map.state(me.node) {
        state.as_str().into()
    } else if site.node.plane.lacks_log() {
        "this voter has yet to save the cluster's map".into()
    } else if !map.tables.contains_key(&TableId::CATALOG) {
        format!("the cluster has fewer than {} nodes", lg_control::MIN_NODES)
    } else if site.node.plane.is_cut_off().await {
        "this node cannot reach the others, or too few of them have joined".into()
    } else {
        return Ok("ready\n");
    };
    Err((StatusCode::SERVICE_UNAVAILABLE, reason + "\n"))
}

async fn status(State(site): Shared, _: console::Viewer) -> Json<Status> {
    let (mut status, archive) =
        tokio::join!(Status::gather(&site.node.plane), lg_sql::Archiving::note(&site.node.gateway));
    status.notes.extend(archive);
    Json(status)
}

fn header_text<'a>(request: &'a Parts, name: &str) -> Option<&'a str> {
    str::from_utf8(request.headers.get(name)?.as_bytes()).ok()
}

/// Empty if there is none.
fn credential(request: &Parts) -> Result<&str, Refusal> {
    if !request.extensions.get().is_some_and(|listener::Private(private)| *private) {
        return Err((StatusCode::FORBIDDEN, "from another machine, log in over https".into()));
    }
    let header = header_text(request, header::AUTHORIZATION.as_str());
    Ok(header.and_then(|header| header.strip_prefix("Bearer ")).unwrap_or_default())
}

/// A request that carries the administrator's password.
struct Admin;

impl FromRequestParts<Arc<Site>> for Admin {
    type Rejection = Refusal;

    async fn from_request_parts(request: &mut Parts, site: &Arc<Site>) -> Result<Admin, Refusal> {
        let header = |name| header_text(request, name);
        let (host, mut speaks) = (&site.node.host, header(SPEAKS).unwrap_or_default().split(", "));
        if !site.secrets.load().text.is_password(credential(request)?) {
            return Err((StatusCode::UNAUTHORIZED, "the password is wrong".into()));
        } else if let Some(command) = header(RELEASE)
            && !speaks.any(|version| version.parse() == Ok(host.active_version()))
        {
            return Err((
                StatusCode::UPGRADE_REQUIRED,
                release::refusal(&host.release.name, command).message,
            ));
        }
        Ok(Admin)
    }
}
