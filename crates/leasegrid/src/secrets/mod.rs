//! What a node needs to prove itself, and nobody else may read.

mod make;

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use lg_mux::{Credentials, Holder, Names};
use lg_types::NodeId;
use ring::hmac;
use ring::rand::{SystemRandom, generate};

pub use self::make::{InitArgs, IssueArgs, init, issue};
use crate::http;

/// Proves to other nodes that this one belongs to the cluster.
const CLUSTER: &str = "cluster.pem";
/// The administrator's password.
const PASSWORD: &str = "password";
/// What SQL clients and browsers are shown. An operator may replace these two.
const CERTIFICATE: &str = "server.crt";
const KEY: &str = "server.key";

/// The text of a directory's files.
#[derive(Clone)]
pub struct Secrets {
    dir: PathBuf,
    cluster_pem: String,
    /// The files `trusted-*.pem`, by name. Each adds an authority, while one is being replaced.
    trusted_pems: BTreeMap<String, String>,
    pub password: String,
    certificate_pem: String,
    key_pem: String,
}

/// Secrets that are all sound, in the forms that a node's services take.
pub struct Checked {
    pub text: Secrets,
    pub credentials: Credentials,
    pub sql: lg_sql::Tls,
    pub http: http::Tls,
}

impl Checked {
    /// Fails if the nodes that reach this one at `peer_addr` would refuse its key.
    pub async fn check_usable_at(&self, peer_addr: &str, names: &Arc<Names>) -> Result<()> {
        if self.credentials.holder() == Holder::OneMachine {
            let addresses = names.resolve(peer_addr, Duration::ZERO).await?;
            ensure!(
                addresses.iter().any(|address| address.ip().to_canonical().is_loopback()),
                "{}: it is for a cluster on one machine, and {peer_addr} is not a loopback address. \
                 Make the secrets with `leasegrid init --ids`, which gives each node its own key",
                self.text.unusable(CLUSTER)
            );
        }
        Ok(())
    }
}

impl Secrets {
    pub fn load(dir: &Path) -> Result<Secrets> {
        let (cluster_pem, mut trusted_pems) = (read(dir, CLUSTER)?, BTreeMap::new());
        for entry in dir.read_dir().with_context(|| format!("cannot list {}", dir.display()))? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if name.starts_with("trusted-") && name.ends_with(".pem") {
                trusted_pems.insert(name.clone(), read(dir, &name)?);
            }
        }
        Ok(Secrets {
            dir: dir.into(),
            cluster_pem,
            trusted_pems,
            password: read(dir, PASSWORD)?,
            certificate_pem: read(dir, CERTIFICATE)?,
            key_pem: read(dir, KEY)?,
        })
    }

    pub fn check_for(self, node: NodeId) -> Result<Checked> {
        let credentials = self.credentials()?;
        if let Holder::Node(id) = credentials.holder() {
            ensure!(id == node, "{}: it is for node {id}, and this is node {node}", self.unusable(CLUSTER));
        }
        // Commands send it in an HTTP header.
        ensure!(
            !self.password.contains(['\r', '\n', '\0']),
            "{}: expected one line",
            self.unusable(PASSWORD)
        );
        let public = lg_tls::certificate::server_config(&self.certificate_pem, &self.key_pem)
            .map_err(|cause| anyhow!("{} with {KEY}: {cause}", self.unusable(CERTIFICATE)))?;
        let sql =
            lg_sql::Tls::new(public.clone(), &self.certificate_pem).context(self.unusable(CERTIFICATE))?;
        let http = http::Tls { public: public.into(), cluster: credentials.open_server_config().into() };
        Ok(Checked { text: self, credentials, sql, http })
    }

    pub fn credentials(&self) -> Result<Credentials> {
        let authority =
            |(name, pem): (&String, &String)| Credentials::authority_in(pem).context(self.unusable(name));
        let others = self.trusted_pems.iter().map(authority).collect::<Result<Vec<_>>>()?;
        Credentials::trusting(&self.cluster_pem, &others).context(self.unusable(CLUSTER))
    }

    /// The file with a key that is good for any node on any machine, as a plain `init` of 0.4.0 made it. All nodes that
    /// this one can reach have or trust the same authorities.
    pub fn key_for_anyone(&self) -> Option<PathBuf> {
        let trusted = self.trusted_pems.iter().map(|(name, pem)| (name.as_str(), pem));
        let is_shared =
            |pem: &str| Credentials::from_pem(pem).is_ok_and(|own| own.holder() == Holder::Anyone);
        let (name, _) =
            [(CLUSTER, &self.cluster_pem)].into_iter().chain(trusted).find(|(_, pem)| is_shared(pem))?;
        Some(self.dir.join(name))
    }

    fn unusable(&self, name: &str) -> String {
        format!("cannot use {}", self.dir.join(name).display())
    }

    /// Changes with any of the files, and reveals nothing of them.
    pub fn fingerprint(&self) -> String {
        let own = [&self.cluster_pem, &self.password, &self.certificate_pem, &self.key_pem];
        let all = String::from_iter(own.into_iter().chain(self.trusted_pems.values()).cloned());
        hex::encode(&digest(&all).as_ref()[..8])
    }

    /// How the administrator connects to the node that serves SQL at `address`.
    pub fn url(&self, address: &str) -> String {
        let escape = |byte: u8| {
            if byte.is_ascii_alphanumeric() { char::from(byte).into() } else { format!("%{byte:02X}") }
        };
        format!(
            "postgresql://leasegrid:{}@{address}/leasegrid",
            self.password.bytes().map(escape).collect::<String>()
        )
    }

    /// Signs a console's tickets. It changes with the password, and the node's key keeps a weak one from being guessed.
    pub fn ticket_key(&self, node: NodeId) -> hmac::Key {
        let secret = format!("console {node}\n{}\n{}", self.password, self.cluster_pem);
        hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes())
    }

    /// Compares digests, so that the time taken says nothing about the password.
    pub fn is_password(&self, guess: &str) -> bool {
        digest(guess).as_ref() == digest(&self.password).as_ref()
    }
}

fn read(dir: &Path, name: &str) -> Result<String> {
    let path = dir.join(name);
    let text = fs::read_to_string(&path)
        .with_context(|| format!("cannot read {} (`leasegrid init` writes it)", path.display()))?;
    let file = fs::metadata(&path)?;
    // Kubernetes and systemd hand over root's files by letting a group read them.
    let forbidden = if file.uid() == 0 { 0o037 } else { 0o077 };
    ensure!(
        name == CERTIFICATE || file.mode() & forbidden == 0,
        "other users can read or write {0}; run `chmod 600 {0}`, or mount it with mode 400",
        path.display()
    );
    ensure!(!text.trim().is_empty(), "{} is empty", path.display());
    Ok(text.trim().to_owned())
}

fn digest(text: &str) -> ring::digest::Digest {
    ring::digest::digest(&ring::digest::SHA256, text.as_bytes())
}

/// 128 random bits, safe to put in a URL.
pub fn random_text() -> Result<String> {
    let random =
        generate::<[u8; 16]>(&SystemRandom::new()).map_err(|_| anyhow!("the system has no randomness"))?;
    Ok(hex::encode(random.expose()))
}

pub fn create_private_dir(dir: &Path) -> Result<()> {
    lg_types::directory::create(dir).with_context(|| format!("cannot create {}", dir.display()))
}

/// Atomic and durable.
pub fn write_private(path: &Path, text: &str) -> Result<()> {
    let draft = path.with_added_extension("new");
    let write = || {
        let mut file = OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        fs::File::open(path.with_file_name("."))?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
