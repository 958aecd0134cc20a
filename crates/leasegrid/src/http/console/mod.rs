//! The web console: three static files, and the data that they poll for.
//!
//! The page keeps the password in memory and sends it with each request, so there is no session to
//! store or steal, and no other site can act for a user.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::routing::{MethodRouter, get};
use axum::{Json, Router};
use lg_client::Client;
use lg_mux::Lane;
use lg_types::Latencies;
use serde_json::{Value, json};

use super::{Admin, Refusal, Shared, Site, metrics};

/// Even if some user's text were ever taken for markup, it could load and run nothing.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
                      img-src data:; form-action 'none'; frame-ancestors 'none'";
const SQL_TIMEOUT: Duration = Duration::from_secs(5);

const CONTENDED: &str = "
    SELECT table_name, key, left(string_agg(CASE WHEN granted THEN who END, ', '), 200),
           count(CASE WHEN NOT granted THEN 1 END) AS waiters,
           left(string_agg(CASE WHEN NOT granted THEN who END, ', '), 200)
    FROM (SELECT *, coalesce(role, kind) || ' on node ' || gateway::text || ' (' || mode || ')' AS who
          FROM leasegrid.leases) AS leases
    GROUP BY table_name, key HAVING NOT bool_and(granted) ORDER BY waiters DESC, key LIMIT 20";
const QUERIES: &str = "
    SELECT node, role, state || ', ' || round(elapsed_ms::numeric / 1000, 1)::text || ' s', workers, left(query, 500)
    FROM leasegrid.queries WHERE query <> $1 ORDER BY elapsed_ms DESC LIMIT 20";

pub fn routes() -> Router<Arc<Site>> {
    Router::new()
        .route("/", file("text/html; charset=utf-8", include_str!("index.html")))
        .route("/console.js", file("text/javascript; charset=utf-8", include_str!("console.js")))
        .route("/console.css", file("text/css", include_str!("console.css")))
        .route("/api/login", get(|_: Admin| async { Json(true) }))
        .route("/api/readings", get(readings))
        .route("/api/activity", get(activity))
}

fn file(kind: &'static str, body: &'static str) -> MethodRouter<Arc<Site>> {
    get(([(header::CONTENT_TYPE, kind), (header::CONTENT_SECURITY_POLICY, POLICY)], body))
}

async fn readings(State(site): Shared, _: Admin) -> Json<Value> {
    let readings = metrics::read_all(&site.node).await;
    Json(
        json!({ "lanes": Lane::ALL.map(Lane::name), "bounds_ms": Latencies::BOUNDS_MS, "readings": readings }),
    )
}

/// Asks this node's own SQL port, so the console shows exactly what the `leasegrid` schema does.
async fn activity(State(site): Shared, _: Admin) -> Result<Json<Value>, Refusal> {
    let ask = async {
        let mut client = Client::connect(&site.own_sql).await?;
        let contended = cells(client.query(CONTENDED, &[]).await?);
        // Without the console's own query, which is always running when it looks.
        let queries = cells(client.query(QUERIES, &[&QUERIES]).await?);
        anyhow::Ok(json!({ "contended": contended, "queries": queries }))
    };
    let answer = tokio::time::timeout(SQL_TIMEOUT, ask).await.unwrap_or_else(|late| Err(late.into()));
    answer.map(Json).map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}")))
}

fn cells(answer: lg_client::Answer) -> Vec<[Option<String>; 5]> {
    answer.rows.iter().map(|row| std::array::from_fn(|column| row.text(column).map(String::from))).collect()
}
