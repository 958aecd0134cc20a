//! The commands that write secrets.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use lg_mux::{Authority, Holder};
use lg_types::{NodeId, say};
use rcgen::{CertificateParams, DnType, KeyPair};

use super::{
    CERTIFICATE, CLUSTER, KEY, PASSWORD, Secrets, create_private_dir, random_text, read, write_private,
};

/// Signs the nodes' keys, and goes to none of their machines.
const AUTHORITY: &str = "authority.key";

type Ids = RangeInclusive<u16>;

#[derive(clap::Args)]
pub struct InitArgs {
    /// Where to write them
    #[arg(long, default_value = "leasegrid-secrets")]
    dir: PathBuf,
    /// The names and addresses by which SQL clients will reach the nodes, for the TLS certificate
    #[arg(long, value_delimiter = ',', value_name = "HOST,...")]
    hosts: Vec<String>,
    /// The nodes, such as 1-8,12. Each gets a key of its own. Without this, all must be on one machine
    #[arg(long, value_delimiter = ',', value_parser = parse_ids, value_name = "ID,...")]
    ids: Vec<Ids>,
}

#[derive(clap::Args)]
pub struct IssueArgs {
    /// The directory that `leasegrid init --ids` wrote
    #[arg(long, default_value = "leasegrid-secrets")]
    dir: PathBuf,
    /// The new nodes, such as 9 or 9-12,15
    #[arg(required = true, value_delimiter = ',', value_parser = parse_ids, value_name = "ID")]
    ids: Vec<Ids>,
}

fn parse_ids(text: &str) -> Result<Ids> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let id = |text: &str| text.parse().ok().filter(|id| (1..=NodeId::MAX.0).contains(id));
    let ids = id(first).zip(id(last)).map(|(first, last)| first..=last).filter(|ids| !ids.is_empty());
    ids.with_context(|| format!("expected an id from 1 to {}, or a range such as 1-8", NodeId::MAX))
}

pub fn init(InitArgs { dir, hosts, ids }: InitArgs) -> Result<()> {
    if ids.is_empty() {
        Secrets::create(&dir, hosts)?;
        return Ok(say(format!(
            "Wrote the secrets of a cluster on one machine to {}. Keep them private.\n\
             Nodes on several machines need a key each: for those, give --ids.",
            dir.display()
        ))?);
    }
    create_for_clients(&dir, hosts)?;
    write_private(&dir.join(AUTHORITY), &Authority::generate()?.key_pem())?;
    issue(IssueArgs { dir, ids })
}

pub fn issue(IssueArgs { dir, ids }: IssueArgs) -> Result<()> {
    let path = dir.join(AUTHORITY);
    ensure!(
        path.exists() || !dir.join(CLUSTER).exists(),
        "{} has no {AUTHORITY}. Where all nodes share one key, a new node takes a copy of the same files",
        dir.display()
    );
    let authority = Authority::from_key_pem(&read(&dir, AUTHORITY)?)
        .with_context(|| format!("cannot use {}", path.display()))?;
    let nodes =
        Vec::from_iter(ids.into_iter().flatten().map(|id| (NodeId(id), dir.join(format!("node-{id}")))));
    nodes.iter().try_for_each(|(_, own)| check_unused(own))?;
    for (id, own) in nodes {
        create_private_dir(&own)?;
        for name in [PASSWORD, CERTIFICATE, KEY] {
            write_private(&own.join(name), &(read(&dir, name)? + "\n"))?;
        }
        write_private(&own.join(CLUSTER), &authority.issue(Holder::Node(id))?)?;
        say(format!("Wrote {}", own.display()))?;
    }
    Ok(say(format!("Copy each to its own node's machine only. Keep {} off them all.", path.display()))?)
}

impl Secrets {
    /// With one key for all nodes, which must be on one machine.
    pub fn create(dir: &Path, hosts: Vec<String>) -> Result<()> {
        create_for_clients(dir, hosts)?;
        write_private(&dir.join(CLUSTER), &Authority::generate()?.issue(Holder::OneMachine)?)
    }
}

fn create_for_clients(dir: &Path, mut hosts: Vec<String>) -> Result<()> {
    check_unused(dir)?;
    hosts.extend(["localhost".into(), "127.0.0.1".into()]);
    let (key, mut server) =
        (KeyPair::generate()?, CertificateParams::new(hosts).context("a host name is not valid")?);
    // OpenSSL looks a trusted certificate up by name, and a client may trust an old one beside this.
    server.distinguished_name.push(DnType::CommonName, format!("Leasegrid {}", random_text()?));
    create_private_dir(dir)?;
    write_private(&dir.join(PASSWORD), &format!("{}\n", random_text()?))?;
    write_private(&dir.join(CERTIFICATE), &server.self_signed(&key)?.pem())?;
    write_private(&dir.join(KEY), &key.serialize_pem())
}

fn check_unused(dir: &Path) -> Result<()> {
    let is_used = [CLUSTER, AUTHORITY].iter().any(|name| dir.join(name).exists());
    ensure!(!is_used, "{} already holds a cluster's secrets", dir.display());
    Ok(())
}
