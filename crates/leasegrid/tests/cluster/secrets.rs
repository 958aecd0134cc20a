//! What `docs/secrets.md` says, on nodes that each have a directory of secrets, as on real machines.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output};
use std::time::{Duration, Instant};

use lg_client::Client;
use lg_types::SqlState;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};

use crate::common::{Cluster, PROGRAM};
use crate::manual;

const MANUAL: &str = include_str!("../../../../docs/secrets.md");
const NODES: std::ops::RangeInclusive<u16> = 1..=8;

/// The flags that `up` gave a node, and the process that runs in its place.
struct Machine<'a> {
    cluster: &'a Cluster,
    id: u16,
    arguments: Vec<String>,
    process: Option<Child>,
}

impl Machine<'_> {
    /// Restarts each node with a copy of the secrets that they all share.
    fn all(cluster: &Cluster) -> Vec<Machine<'_>> {
        let mut machines = Vec::from_iter(NODES.map(|id| {
            let pid = fs::read_to_string(cluster.dir().join(format!("run/node-{id}.pid"))).unwrap();
            let arguments = fs::read_to_string(format!("/proc/{}/cmdline", pid.trim())).unwrap();
            let arguments = arguments.replace("/secrets\0", &format!("/secrets-{id}\0"));
            let arguments = arguments.split_terminator('\0').skip(1).map(String::from).collect();
            Machine { cluster, id, arguments, process: None }
        }));
        cluster.wait_until_healthy();
        cluster.kill_all();
        for machine in &mut machines {
            machine.succeed("cp -a secrets /etc/leasegrid/secrets");
            machine.start();
        }
        machines.iter().for_each(Machine::wait_until_healthy);
        machines
    }

    fn start(&mut self) {
        let path = self.cluster.dir().join(format!("run/node-{}.pid", self.id));
        let (mut pid, log) =
            (File::create(&path).unwrap(), File::create(path.with_extension("log")).unwrap());
        pid.lock().unwrap();
        let mut node = Command::new(PROGRAM);
        node.args(&self.arguments).args(["--local-nodes", "8"]).stdin(pid.try_clone().unwrap()).stderr(log);
        writeln!(pid, "{}", self.process.insert(node.spawn().unwrap()).id()).unwrap();
    }

    fn exit_code(&mut self) -> Option<i32> {
        self.cluster.wait_until_ended(self.id);
        self.process.take().unwrap().wait().unwrap().code()
    }

    /// Runs commands that are written for a real machine.
    fn run(&self, commands: &str) -> Output {
        let id = self.id;
        let commands = commands
            .replace("systemctl reload leasegrid", &format!("kill -HUP $(cat run/node-{id}.pid)"))
            .replace("/etc/leasegrid/secrets", &format!("secrets-{id}"))
            .replace("/var/lib/leasegrid", &format!("node-{id}"))
            .replace("/root/new", &format!("new-secrets/node-{id}"))
            .replace("-o leasegrid ", "")
            .replace("leasegrid ", &format!("{PROGRAM} "));
        let mut shell = Command::new("timeout");
        shell.args(["300", "bash", "-euc", &commands]).current_dir(self.cluster.dir()).output().unwrap()
    }

    #[track_caller]
    fn succeed(&self, commands: &str) {
        let output = self.run(commands);
        assert!(output.status.success(), "{commands}: {output:?}");
    }

    fn wait_until_healthy(&self) {
        self.wait_for_log("joined; SQL at");
        self.succeed("until leasegrid status --dir /var/lib/leasegrid >/dev/null; do sleep 0.1; done");
    }

    fn wait_for_log(&self, words: &str) {
        let started = Instant::now();
        while !self.cluster.log(self.id).contains(words) {
            assert!(started.elapsed() < Duration::from_secs(120), "node {} never said: {words}", self.id);
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    fn flag(&self, name: &str) -> &str {
        self.arguments.iter().skip_while(|argument| *argument != name).nth(1).unwrap()
    }

    fn url(&self, role: &str, password: &str) -> lg_client::Url {
        format!("postgresql://{role}:{}@{}/leasegrid", password.trim(), self.flag("--sql-addr"))
            .parse()
            .unwrap()
    }

    /// Whether it takes the password in `dir`, and whether its SQL and HTTP ports show the certificate there.
    async fn uses(&self, dir: &Path) -> [bool; 3] {
        let url = self.url("leasegrid", &fs::read_to_string(dir.join("password")).unwrap());
        let login = Client::connect(&url)
            .await
            .inspect_err(|error| assert_eq!(error.state, SqlState::INVALID_PASSWORD));
        let mut roots = rustls::RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(dir.join("server.crt")).unwrap()).unwrap();
        let tls = rustls::ClientConfig::builder_with_provider(lg_tls::certificate::provider().into());
        let tls = tls
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        let shows = async |port| {
            let socket = tokio::net::TcpStream::connect(self.flag(port)).await.unwrap();
            lg_tls::Stream::connect(socket, tls.clone().into(), "localhost".try_into().unwrap()).await.is_ok()
        };
        [login.is_ok(), shows("--sql-addr").await, shows("--http-addr").await]
    }

    /// Asks what any member may, as node `id` with the key in `dir`.
    async fn answers(&self, id: u16, dir: &Path) -> Result<bool, lg_mux::NetError> {
        let key =
            lg_mux::Credentials::from_pem(&fs::read_to_string(dir.join("cluster.pem")).unwrap()).unwrap();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (net, node) =
            (lg_mux::Net::listen(lg_types::NodeId(id), listener, &key), lg_types::NodeId(self.id));
        net.set_address(node, self.flag("--peer-addr"));
        net.call(node, lg_mux::Lane::Lease, &IsDiskFull).await
    }
}

#[derive(Serialize, Deserialize)]
struct IsDiskFull;

impl lg_mux::Call for IsDiskFull {
    const METHOD: u16 = 0x20c;
    type Reply = bool;
}

fn step(number: usize) -> &'static str {
    manual::block(MANUAL, "Replacing all the secrets", number)
}

#[tokio::test(flavor = "multi_thread")]
async fn all_secrets_are_replaced_twice_under_the_main_job_and_a_removed_nodes_key_is_barred() {
    let cluster = Cluster::start();
    let (mut machines, dir) = (Machine::all(&cluster), |name: &str| -> PathBuf { cluster.dir().join(name) });
    let admin = cluster.connect(1).await;
    admin.batch_execute("CREATE ROLE app LOGIN SUPERUSER PASSWORD 'own'").await.unwrap();
    let mut session = Client::connect(&machines[0].url("app", "own")).await.unwrap();
    let job = manual::small_job(machines.iter().map(|machine| machine.url("app", "own")).collect()).await;
    let mut trials = Vec::new();
    // From the key that all share to one each, and from those to others.
    machines[0].succeed("cp -a secrets new-secrets");
    for _ in 0..2 {
        machines[0].succeed(&format!("rm -rf old-secrets; mv new-secrets old-secrets\n{}", step(0)));
        for number in 1..=3 {
            let everywhere = || machines.iter().for_each(|machine| machine.succeed(step(number)));
            trials.push(manual::under_load(&job, everywhere).0);
        }
        for machine in &machines {
            assert_eq!(machine.uses(&dir("old-secrets")).await, [false; 3]);
            assert_eq!(machine.uses(&dir("new-secrets")).await, [true; 3]);
        }
    }
    machines[0].wait_for_log("its authority is no longer trusted");
    let report = job.finish(None, trials).await.unwrap();
    report.trials.iter().for_each(|trial| {
        println!("{} joins, {} failed; {}", trial.joins, trial.joins_failed, trial.updates)
    });
    report.verdict().unwrap();
    session.run("SELECT 1").await.unwrap();
    admin.batch_execute("SELECT 1").await.unwrap_err();
    drop(job);

    // A node that has missed it all stays out, until it is issued a new key.
    cluster.kill(8);
    machines[7].succeed("cp secrets/* /etc/leasegrid/secrets");
    machines[7].start();
    machines[7].wait_for_log("it has other secrets");
    assert!(!cluster.log(8).contains("joined"));
    machines[7].succeed(&format!("leasegrid issue 8 --dir new-secrets\n{}", step(2)));
    machines[7].wait_until_healthy();

    machines[0].succeed("leasegrid remove 8 --dir /var/lib/leasegrid; leasegrid issue 9 --dir new-secrets");
    assert_eq!(machines[7].exit_code(), Some(3));
    machines[7].start();
    assert_eq!(machines[7].exit_code(), Some(3));
    assert_only_node_8_is_barred(&machines[0]).await;

    // So it stays for a node that has started alone, and has no map.
    // In the saved map, the state `Removed` is a 4 before the node's machine and address.
    let removal = format!(r"\x04.{}.{}", machines[7].flag("--machine"), machines[7].flag("--peer-addr"));
    machines[0].succeed(&format!(
        "until LC_ALL=C grep -qzP '(?s){removal}' /var/lib/leasegrid/copies/map; do sleep 0.1; done"
    ));
    cluster.kill_all();
    machines[0].start();
    machines[0].succeed("until leasegrid check-secrets --dir /var/lib/leasegrid; do sleep 0.1; done");
    assert_only_node_8_is_barred(&machines[0]).await;
}

async fn assert_only_node_8_is_barred(machine: &Machine<'_>) {
    let dir = machine.cluster.dir();
    for (id, key, expected) in
        [(8, "secrets-8", Err(lg_mux::NetError::Barred)), (9, "new-secrets/node-9", Ok(false))]
    {
        assert_eq!(machine.answers(id, &dir.join(key)).await, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_bad_file_leaves_all_the_old_secrets_in_force() {
    let cluster = Cluster::start();
    let machine = &Machine::all(&cluster)[0];
    machine.succeed(step(0));
    for (damage, words) in [
        ("rm server.key", "server.key (`leasegrid init` writes it): No such file"),
        (": >password", "password is empty"),
        ("echo more >>password", "password: expected one line"),
        ("chmod 644 cluster.pem", "other users can read or write"),
        ("cp ../secrets/server.key .", "server.crt with server.key: the key is not the one"),
        ("echo text >server.crt", "server.crt with server.key: expected a certificate"),
        ("truncate -s -40 server.crt", "server.crt with server.key: a certificate is cut short"),
        ("truncate -s -40 cluster.pem", "cluster.pem: expected a private key"),
        ("cp server.crt cluster.pem", "cluster.pem: expected a second certificate"),
        ("cp ../new-secrets/node-2/cluster.pem .", "cluster.pem: it is for node 2, and this is node 1"),
        ("cp password trusted-x.pem", "trusted-x.pem: expected an authority's certificate"),
    ] {
        machine.succeed(&format!(
            "cp -a /root/new/* /etc/leasegrid/secrets; (cd /etc/leasegrid/secrets; {damage}); systemctl reload leasegrid"
        ));
        machine.wait_for_log(words);
        let check = machine.run("leasegrid check-secrets --dir /var/lib/leasegrid");
        assert!(
            !check.status.success() && String::from_utf8_lossy(&check.stderr).contains(words),
            "{check:?}"
        );
        assert_eq!(machine.uses(&cluster.dir().join("secrets")).await, [true; 3], "{damage}");
        assert_eq!(machine.answers(99, &cluster.dir().join("secrets")).await, Ok(false));
    }
    cluster.wait_until_healthy();
}

#[test]
fn finalize_is_refused_while_a_key_for_any_machine_is_used_or_trusted() {
    let cluster = Cluster::start_with(6, &[]);
    let (secrets, for_anyone) = (cluster.dir().join("secrets"), lg_mux::Credentials::generate_pem());
    let [own, trusted, aside] = ["cluster.pem", "trusted-old.pem", "aside"].map(|name| secrets.join(name));
    let refusal = || {
        cluster.succeed("down", &[]);
        cluster.up();
        let output = cluster.run("finalize", &[]);
        (!output.status.success()).then(|| String::from_utf8(output.stderr).unwrap())
    };
    fs::copy(&own, &aside).unwrap();
    fs::write(&own, for_anyone).unwrap();
    let said = refusal().unwrap();
    assert!(said.contains("cluster.pem has a key") && said.contains("init --ids"), "{said}");
    fs::rename(&own, &trusted).unwrap();
    fs::rename(&aside, &own).unwrap();
    assert!(refusal().unwrap().contains("trusted-old.pem has a key"));
    fs::remove_file(&trusted).unwrap();
    assert_eq!(refusal(), None);
}
