//! How commands call a node on their own machine. HTTP/1.0 ends the body by closing, so this is all it takes.

use std::io::{Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, Result, ensure};

pub struct Response {
    pub code: u16,
    pub body: String,
}

pub fn request(
    address: &str,
    method: &str,
    path: &str,
    password: Option<&str>,
    limit: Duration,
) -> Result<Response> {
    let exchange = || {
        let resolved = address.to_socket_addrs()?.next().context("the host has no address")?;
        let mut stream = TcpStream::connect_timeout(&resolved, limit)?;
        stream.set_read_timeout(Some(limit))?;
        let login =
            password.map(|password| format!("Authorization: Bearer {password}\r\n")).unwrap_or_default();
        stream
            .write_all(format!("{method} {path} HTTP/1.0\r\nContent-Length: 0\r\n{login}\r\n").as_bytes())?;
        let mut text = String::new();
        stream.read_to_string(&mut text)?;
        let (head, body) = text.split_once("\r\n\r\n").context("the answer is not HTTP")?;
        let code = head.split(' ').nth(1).context("the answer has no status")?.parse()?;
        anyhow::Ok(Response { code, body: body.trim_end().into() })
    };
    exchange().with_context(|| format!("no answer from the node at {address}"))
}

/// Fails, with the reason, unless the node should get clients.
pub fn readiness(address: &str) -> Result<()> {
    let response = request(address, "GET", "/readyz", None, Duration::from_secs(2))?;
    ensure!(response.code == 200, "{}", response.body);
    Ok(())
}

/// Tells a running node from a paused or dying one.
pub fn answers(address: &str) -> bool {
    request(address, "GET", "/healthz", None, Duration::from_millis(500)).is_ok()
}
