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
    SELECT table_name, key,
           string_agg(CASE WHEN token IS NOT NULL THEN holder || ' (' || mode || ')' END, ', '),
           count(*) - count(token) AS waiters,
           left(string_agg(CASE WHEN token IS NULL THEN holder END, ', '), 200)
    FROM leasegrid.leases GROUP BY table_name, key HAVING count(*) > count(token)
    ORDER BY waiters DESC, key LIMIT 20";
const QUERIES: &str = "SELECT node, role, elapsed, workers, left(query, 500) FROM leasegrid.queries
                       WHERE query NOT LIKE '%FROM leasegrid.%' ORDER BY elapsed DESC LIMIT 20";

pub fn routes() -> Router<Arc<Site>> {
    Router::new()
        .route("/", file("text/html; charset=utf-8", include_str!("index.html")))
        .route("/console.js", file("text/javascript; charset=utf-8", include_str!("console.js")))
        .route("/console.css", file("text/css", include_str!("console.css")))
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
        let mut table = async |sql| {
            let cells =
                |row: &lg_client::Row| (0..5).map(|column| row.text(column).map(String::from)).collect();
            anyhow::Ok(client.run(sql).await?.rows.iter().map(cells).collect::<Vec<Vec<_>>>())
        };
        anyhow::Ok(json!({ "contended": table(CONTENDED).await?, "queries": table(QUERIES).await? }))
    };
    let answer = tokio::time::timeout(SQL_TIMEOUT, ask).await.unwrap_or_else(|late| Err(late.into()));
    answer.map(Json).map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}")))
}
