//! What every node of a cluster shares, and nobody else may read.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use lg_mux::Credentials;
use ring::rand::{SystemRandom, generate};
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

/// Proves to other nodes that this one belongs to the cluster.
const CLUSTER: &str = "cluster.pem";
/// The administrator's password.
const PASSWORD: &str = "password";
/// What SQL clients and browsers are shown. An operator may replace these two.
const CERTIFICATE: &str = "server.crt";
const KEY: &str = "server.key";

#[derive(Clone)]
pub struct Secrets {
    pub cluster_pem: String,
    pub password: String,
    pub certificate_pem: String,
    pub key_pem: String,
}

impl Secrets {
    /// Never overwrites: nodes with new secrets could not join their old cluster.
    pub fn create(dir: &Path, mut hosts: Vec<String>) -> Result<Secrets> {
        ensure!(!dir.join(CLUSTER).exists(), "{} already holds a cluster's secrets", dir.display());
        hosts.extend(["localhost".into(), "127.0.0.1".into()]);
        let server = rcgen::generate_simple_self_signed(hosts).context("a host name is not valid")?;
        create_private_dir(dir)?;
        write_private(&dir.join(PASSWORD), &format!("{}\n", random_text()?))?;
        write_private(&dir.join(CERTIFICATE), &server.cert.pem())?;
        write_private(&dir.join(KEY), &server.signing_key.serialize_pem())?;
        write_private(&dir.join(CLUSTER), &Credentials::generate_pem())?;
        Secrets::load(dir)
    }

    pub fn load(dir: &Path) -> Result<Secrets> {
        let read = |name: &str| {
            let path = dir.join(name);
            let text = fs::read_to_string(&path)
                .with_context(|| format!("cannot read {} (`leasegrid init` writes it)", path.display()))?;
            let private = name == CERTIFICATE || fs::metadata(&path)?.permissions().mode() & 0o077 == 0;
            ensure!(private, "other users can read {0}; run `chmod 600 {0}`", path.display());
            ensure!(!text.trim().is_empty(), "{} is empty", path.display());
            Ok(text.trim().to_owned())
        };
        Ok(Secrets {
            cluster_pem: read(CLUSTER)?,
            password: read(PASSWORD)?,
            certificate_pem: read(CERTIFICATE)?,
            key_pem: read(KEY)?,
        })
    }

    /// What SQL clients and browsers are shown.
    pub fn public_tls(&self) -> Result<ServerConfig> {
        lg_tls::certificate::server_config(&self.certificate_pem, &self.key_pem)
            .map_err(|cause| anyhow!(cause))
    }

    /// What nodes show each other. In its file, the authority's comes first.
    pub fn node_certificate(&self) -> Result<Certificate> {
        Certificate::read(&self.cluster_pem, 1, &self.cluster_pem)
    }

    /// Names the cluster without revealing anything.
    pub fn fingerprint(&self) -> String {
        hex::encode(&digest(&self.cluster_pem).as_ref()[..8])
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

    /// Compares digests, so that the time taken says nothing about the password.
    pub fn is_password(&self, guess: &str) -> bool {
        digest(guess).as_ref() == digest(&self.password).as_ref()
    }
}

pub struct Certificate {
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
}

impl Certificate {
    fn read(chain: &str, skipped: usize, key: &str) -> Result<Certificate> {
        let chain =
            CertificateDer::pem_slice_iter(chain.as_bytes()).skip(skipped).collect::<Result<_, _>>()?;
        Ok(Certificate { chain, key: PrivateKeyDer::from_pem_slice(key.as_bytes())? })
    }

    pub fn is(&self, shown: &CertificateDer) -> bool {
        self.chain.first() == Some(shown)
    }

    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but needs only a C compiler")]
    pub fn into_tls(self) -> Result<Arc<ServerConfig>> {
        let builder = ServerConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
        let builder = builder.with_safe_default_protocol_versions()?.with_no_client_auth();
        Ok(Arc::new(builder.with_single_cert(self.chain, self.key)?))
    }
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
