//! Mutual TLS.
#![allow(unused)]
/// What proves membership of a cluster.
#[derive(Clone)]
pub struct Credentials;

impl Credentials {
    /// Makes a new cluster's credentials, as the text of one secret PEM file.
    pub fn generate_pem() -> String { todo!() }
    pub fn from_pem(pem: &str) -> std::io::Result<Credentials> { todo!() }
}
