//! How commands call a node on their own machine. HTTP/1.0 ends the body by closing, so this is all it takes.

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use axum::http::StatusCode;
use lg_mux::{Holder, NODE_NAME};
use lg_types::list;
use lg_types::release::Release;

use super::{RELEASE, SPEAKS};
use crate::secrets::Secrets;

pub struct Response {
    pub code: u16,
    pub body: String,
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct OtherRelease(String);

/// Sends the password only once the other end has shown one of the cluster's certificates, as anything may listen
/// on a dead node's port.
pub fn request_as_admin(
    address: &str,
    method: &str,
    path: &str,
    secrets: &Secrets,
    limit: Duration,
) -> Result<Response> {
    let credentials = secrets.credentials()?;
    let mut tls = rustls::ClientConnection::new(credentials.client_config(), NODE_NAME.try_into()?)?;
    let mut socket = connect(address, limit).with_context(|| silent(address))?;
    tls.complete_io(&mut socket).map_err(|error| match error.kind() {
        ErrorKind::InvalidData => {
            anyhow!("what listens at {address} is no node of this cluster, has other secrets, or is older than 0.3.0")
        }
        _ => anyhow!(error).context(silent(address)),
    })?;
    if let Holder::Node(id) = credentials.holder() {
        credentials
            .check_holder(&tls, id)
            .with_context(|| format!("what listens at {address} is not node {id}"))?;
    }
    let Release { name, oldest, newest } = Release::own();
    let (password, speaks) = (&secrets.password, list(oldest..=newest));
    let headers = format!("Authorization: Bearer {password}\r\n{RELEASE}: {name}\r\n{SPEAKS}: {speaks}\r\n");
    let response = exchange(rustls::StreamOwned::new(tls, socket), method, path, &headers);
    let response = response.with_context(|| silent(address))?;
    ensure!(response.code != StatusCode::UPGRADE_REQUIRED, OtherRelease(response.body));
    Ok(response)
}

fn get(address: &str, path: &str, limit: Duration) -> Result<Response> {
    let response = connect(address, limit).and_then(|socket| exchange(socket, "GET", path, ""));
    response.with_context(|| silent(address))
}

fn silent(address: &str) -> String {
    format!("no answer from the node at {address}")
}

fn connect(address: &str, limit: Duration) -> Result<TcpStream> {
    // All of the host's addresses at once, since any of them may drop packets.
    let (results, attempts) = mpsc::channel();
    for (resolved, results) in address.to_socket_addrs()?.zip(std::iter::repeat(results)) {
        std::thread::spawn(move || results.send(TcpStream::connect_timeout(&resolved, limit)));
    }
    let mut failure = anyhow!("the host has no address");
    let socket = attempts.iter().find_map(|attempt| attempt.map_err(|error| failure = error.into()).ok());
    let socket = socket.ok_or(failure)?;
    socket.set_read_timeout(Some(limit))?;
    socket.set_nodelay(true)?;
    Ok(socket)
}

fn exchange(mut stream: impl Read + Write, method: &str, path: &str, headers: &str) -> Result<Response> {
    stream.write_all(format!("{method} {path} HTTP/1.0\r\nContent-Length: 0\r\n{headers}\r\n").as_bytes())?;
    let mut text = String::new();
    stream.read_to_string(&mut text)?;
    let (head, body) = text.split_once("\r\n\r\n").context("the answer is not HTTP")?;
    let code = head.split(' ').nth(1).context("the answer has no status")?.parse()?;
    Ok(Response { code, body: body.trim_end().into() })
}

/// Fails, with the reason, unless the node should get clients.
pub fn readiness(address: &str) -> Result<()> {
    let response = get(address, "/readyz", Duration::from_secs(2))?;
    ensure!(response.code == 200, "{}", response.body);
    Ok(())
}

/// Tells a running node from a paused or dying one.
pub fn answers(address: &str) -> bool {
    get(address, "/healthz", Duration::from_millis(500)).is_ok()
}
