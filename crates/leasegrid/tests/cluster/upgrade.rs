//! The manual's steps for an upgrade, under the main job, between this program and its build with the feature
//! `rehearsal`. `scripts/check build` puts that beside it.

use std::fs;
use std::process::{Command, Output};

use lg_bench::main_job::{MainJob, Trial};
use lg_types::release::{NEWEST, REHEARSAL, Release};

use crate::common::{Cluster, PROGRAM};
use crate::manual;
use crate::queries::lines;

const NODES: u16 = 7;
const NEXT: &str = concat!(env!("CARGO_BIN_EXE_leasegrid"), "-rehearsal");
const MANUAL: &str = include_str!("../../../../docs/operations.md");
/// Stands in for the service manager.
const SYSTEMCTL: &str = r#"systemctl() {
    kill "$(cat "$CLUSTER/run/node-$NODE.pid")"
    flock "$CLUSTER/run/node-$NODE.pid" true
    leasegrid up --dir "$CLUSTER" --detach
}"#;

/// Runs one of the manual's blocks as on the machine of `node`, to which `program` has been downloaded.
fn follow_manual(cluster: &Cluster, block: usize, node: u16, program: &str) -> Output {
    let bin = cluster.dir().join("bin");
    fs::create_dir_all(&bin).unwrap();
    let steps = manual::block(MANUAL, "Upgrades", block)
        .replace("./leasegrid", program)
        .replace("/usr/local/bin", bin.to_str().unwrap())
        .replace("/var/lib/leasegrid", cluster.node_dir(node).to_str().unwrap());
    let mut shell = Command::new("timeout");
    shell.args(["300", "bash", "-euc", &format!("{SYSTEMCTL}\n{steps}")]);
    shell.env("PATH", format!("{}:{}", bin.display(), std::env::var("PATH").unwrap()));
    shell.env("CLUSTER", cluster.dir()).env("NODE", node.to_string()).output().unwrap()
}

fn run(program: &str, cluster: &Cluster, arguments: &[&str]) -> Output {
    Command::new(program).args(arguments).arg("--dir").arg(cluster.dir()).output().unwrap()
}

#[track_caller]
fn said(output: Output) -> String {
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[track_caller]
fn assert_refused(output: Output, reason: &str) {
    let words = [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text)).concat();
    assert!(!output.status.success() && words.contains(reason), "{words}");
}

struct Upgrade<'a> {
    cluster: &'a Cluster,
    job: MainJob,
    trials: Vec<Trial>,
}

impl Upgrade<'_> {
    /// A trial cannot begin while a node is away, so each step has its own.
    async fn under_load(&mut self, step: impl FnOnce(&Cluster) -> Output + Send) -> Output {
        let cluster = self.cluster;
        let (trial, output) = manual::under_load(&self.job, || step(cluster));
        self.trials.push(trial);
        output
    }

    async fn roll(&mut self, nodes: impl IntoIterator<Item = u16>, program: &str) {
        for node in nodes {
            said(self.under_load(|cluster| follow_manual(cluster, 0, node, program)).await);
        }
    }

    async fn finalize(&mut self) -> Output {
        self.under_load(|cluster| follow_manual(cluster, 1, 1, NEXT)).await
    }

    /// How many nodes run the next release, and the active version.
    async fn assert_state(&self, upgraded: u16, active: u8) {
        let query = format!(
            "SELECT count(*) FILTER (WHERE release = '{}'), max(active_version) FROM leasegrid.nodes",
            Release::rehearsal().name
        );
        let state = lines(&self.cluster.connect(1).await, &query).await.unwrap();
        assert_eq!(state, [format!("{upgraded}|{active}")]);
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs the build with the feature `rehearsal`"]
async fn a_cluster_goes_forward_back_and_forward_and_is_finalized_under_the_main_job() {
    let cluster = Cluster::start_with(NODES, &[]);
    let urls = cluster.urls().iter().map(|url| url.parse().unwrap()).collect();
    let job = manual::small_job(urls).await;
    let mut upgrade = Upgrade { cluster: &cluster, job, trials: Vec::new() };
    let client = cluster.connect(1).await;
    client.batch_execute("CREATE TABLE held (id int PRIMARY KEY)").await.unwrap();
    let acquire = "SELECT format('%s, %s', id, lease_acquire('held', id, ttl => '1 hour', attach => false))
        FROM generate_series(1, 100) id";
    let leases = lines(&client, acquire).await.unwrap();
    cluster.pause(3);
    let old_disk = cluster.copy_disk(3);
    cluster.resume(3);

    upgrade.roll(1..=3, NEXT).await;
    upgrade.assert_state(3, NEWEST).await;
    assert_refused(upgrade.finalize().await, "nodes 4, 5, 6, 7 do not speak");
    check_commands_across_releases(&cluster);
    upgrade.roll(4..=NODES, NEXT).await;
    assert!(cluster.succeed("status", &[]).contains("`finalize` turns on"));
    upgrade.roll(1..=NODES, PROGRAM).await;
    upgrade.assert_state(0, NEWEST).await;
    upgrade.roll(1..=NODES, NEXT).await;
    said(upgrade.finalize().await);
    upgrade.assert_state(NODES, REHEARSAL).await;
    // The first restart has logs begin in the new format, and the second has some of those read.
    upgrade.roll([1, 2], NEXT).await;

    check_older_program_is_refused(&cluster, old_disk);
    upgrade.job.finish(None, upgrade.trials).await.unwrap().verdict().unwrap();
    let client = cluster.connect(3).await;
    assert_eq!(leases.len(), 100);
    for lease in leases {
        assert_eq!(lines(&client, &format!("SELECT lease_renew('held', {lease})")).await.unwrap(), ["t"]);
    }
}

/// Node 1 runs the next release, and the last node this one.
fn check_commands_across_releases(cluster: &Cluster) {
    for (program, node) in [(PROGRAM, 1), (NEXT, NODES)] {
        let command = |arguments: &[&str]| said(Command::new(program).args(arguments).output().unwrap());
        let dir = cluster.node_dir(node);
        for place in [["--dir", dir.to_str().unwrap()], ["--url", cluster.url(node)]] {
            let status = command(&[&["status"], &place[..]].concat());
            assert!(status.contains("different releases") && status.contains(&format!("Version {NEWEST} ")));
            assert_eq!(status.matches(&Release::rehearsal().name).count(), 1 + 3, "{status}");
        }
        let backup = cluster.dir().join(format!("backup-{node}"));
        command(&["backup", backup.to_str().unwrap(), "--url", cluster.url(node)]);
    }
}

fn check_older_program_is_refused(cluster: &Cluster, old_disk: std::path::PathBuf) {
    const OTHER_PROGRAM: &str = "use the cluster's own program";
    assert_refused(run(PROGRAM, cluster, &["drain", "2"]), OTHER_PROGRAM);
    let over_sql = Command::new(PROGRAM).args(["status", "--url", cluster.url(1)]).output().unwrap();
    assert_refused(over_sql, OTHER_PROGRAM);

    // `up` would refuse too, so this starts the node as `up` did.
    let pid = fs::read_to_string(cluster.dir().join("run/node-3.pid")).unwrap();
    let arguments = fs::read_to_string(format!("/proc/{}/cmdline", pid.trim())).unwrap();
    let assert_start_is_refused = || {
        let mut node = Command::new("timeout");
        let output = node.args(["100", PROGRAM]).args(arguments.split_terminator('\0').skip(1)).output();
        assert_refused(output.unwrap(), &format!("the cluster is finalized at version {REHEARSAL}"));
    };
    cluster.kill(3);
    assert_start_is_refused();
    cluster.put_back(3, old_disk);
    assert_start_is_refused();
    said(run(NEXT, cluster, &["up", "--detach"]));
}
