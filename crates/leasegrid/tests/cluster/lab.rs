//! The lab itself: it shapes and cuts real packets, judges what it measured, and leaves nothing behind.
//!
//! These need root and nftables, so `scripts/check` runs them apart. A busy machine can break a timed
//! promise, so they assert only what no load can change.

use std::os::fd::AsFd;
use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};

use lg_client::Client;
use lg_types::SqlState;
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::move_into_link_name_space;
use serde_json::Value;
use tokio::time::timeout;

fn lab(arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_leasegrid"));
    command.arg("lab").args(arguments.split(' '));
    command
}

fn is_gone(name: &str) -> bool {
    let traces = [format!("/run/netns/leasegrid.{name}.0"), format!("/var/lib/leasegrid-lab/{name}")];
    !traces.iter().any(|path| Path::new(path).exists())
}

fn has_ended(pid: &str) -> bool {
    let ended = || std::fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default().is_empty();
    (0..600).any(|_| {
        std::thread::sleep(Duration::from_millis(50));
        ended()
    })
}

/// Runs an experiment, whose exit code must agree with its promises.
fn report(arguments: &str) -> Value {
    let child = lab(arguments).arg("--json").stdout(Stdio::piped()).spawn().unwrap();
    let (name, output) = (format!("run-{}", child.id()), child.wait_with_output().unwrap());
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let all_held = report["promises"].as_array().unwrap().iter().all(|promise| promise["held"] == true);
    assert_eq!(output.status.success(), all_held, "{report}");
    assert!(is_gone(&name));
    report
}

fn held(report: &Value, words: &str) -> bool {
    let mut promises = report["promises"].as_array().unwrap().iter();
    promises.find(|promise| promise["promise"].as_str().unwrap().contains(words)).unwrap()["held"] == true
}

/// A lab that goes down even if its test fails.
struct Named(String);

impl Named {
    fn try_run(&self, arguments: &str, script: Option<&str>) -> Output {
        lab(arguments).args(script).env("LEASEGRID_LAB", &self.0).output().unwrap()
    }

    fn run(&self, arguments: &str) -> String {
        let output = self.try_run(arguments, None);
        assert!(output.status.success(), "{arguments}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    /// How long machine 1 takes to connect to machine 2's node, if it can.
    fn connect(&self, patience: &str) -> Option<Duration> {
        let (start, exec) = (Instant::now(), format!("exec --machine 1 -- timeout {patience} bash -c"));
        self.try_run(&exec, Some(": </dev/tcp/10.213.2.2/10002")).status.success().then(|| start.elapsed())
    }
}

impl Drop for Named {
    fn drop(&mut self) {
        self.try_run("down", None);
    }
}

#[test]
#[ignore = "needs root"]
fn a_lab_is_delayed_cut_healed_and_removed_by_hand() {
    let lab = Named(format!("test-{}", std::process::id()));
    lab.run("up --machines 6");
    let status = lab.run("status");
    let pids: Vec<_> = status.split(", ").filter_map(|field| field.strip_prefix("pid ")).collect();
    assert_eq!(pids.len(), 6);

    lab.run("shape --rtt 1s");
    assert!(lab.connect("60").unwrap() >= Duration::from_secs(1));
    lab.run("shape");
    lab.run("partition 2 --one-way");
    assert_eq!(lab.connect("2"), None);
    lab.run("heal");
    assert!(lab.connect("60").is_some());

    lab.run("down");
    assert!(is_gone(&lab.0) && pids.into_iter().all(has_ended));
}

#[test]
#[ignore = "needs root"]
fn a_waiting_client_notices_that_its_servers_machine_has_gone_silent() {
    let lab = Named(format!("silent-{}", std::process::id()));
    lab.run("up --machines 6");
    let password = std::fs::read_to_string(format!("/var/lib/leasegrid-lab/{}/secrets/password", lab.0));
    let url = format!("postgresql://leasegrid:{}@10.213.2.2:10002/leasegrid", password.unwrap().trim());
    let wait_in_vain = async {
        let url = url.parse().unwrap();
        let (mut holder, mut waiter) = (Client::connect(&url).await?, Client::connect(&url).await?);
        holder.run("CREATE TABLE parcels (id int PRIMARY KEY)").await?;
        holder.run("BEGIN; INSERT INTO parcels VALUES (1)").await?;
        let mut waiting = std::pin::pin!(waiter.run("INSERT INTO parcels VALUES (1)"));
        assert!(timeout(Duration::from_secs(1), &mut waiting).await.is_err());
        lab.run("partition 2");
        timeout(Duration::from_secs(120), waiting).await.expect("it would wait for ever")
    };
    let machine = std::fs::File::open(format!("/run/netns/leasegrid.{}.1", lab.0)).unwrap();
    move_into_link_name_space(machine.as_fd(), None).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    assert_eq!(runtime.block_on(wait_in_vain).err().unwrap().state, SqlState::CONNECTION_FAILURE);
}

#[test]
#[ignore = "needs root"]
fn a_query_ends_though_its_workers_are_cut_off_from_each_other() {
    let lab = Named(format!("cut-workers-{}", std::process::id()));
    lab.run("up --machines 8 -- --split-kib 512");
    let url = lab.run("urls").lines().nth(4).unwrap().parse().unwrap();
    let group_across_the_cut = async {
        let mut client = Client::connect(&url).await?;
        client.run("CREATE TABLE parcels (id int8 PRIMARY KEY)").await?;
        client.run("INSERT INTO parcels SELECT generate_series(1, 150000)").await?;
        client.run("SET leasegrid.workers = 8").await?;
        let query = "SELECT count(*) FROM parcels GROUP BY id % 2";
        client.run(query).await?;
        lab.run("partition 8 --from 6,7");
        let heal = async {
            tokio::time::sleep(Duration::from_secs(6)).await;
            lab.run("heal");
        };
        let (answer, _) = tokio::join!(timeout(Duration::from_secs(120), client.query(query, &[])), heal);
        let answer = answer.expect("it would wait for ever")?;
        answer.rows.iter().map(|row| row.get::<i64>(0)).collect::<lg_types::Result<Vec<_>>>()
    };
    let machine = std::fs::File::open(format!("/run/netns/leasegrid.{}.5", lab.0)).unwrap();
    move_into_link_name_space(machine.as_fd(), None).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    match runtime.block_on(group_across_the_cut) {
        Ok(counts) => assert_eq!(counts, [75_000; 2]),
        Err(error) => assert_eq!(error.state, SqlState::SYSTEM_ERROR, "{error}"),
    }
}

#[test]
#[ignore = "needs root"]
fn writes_and_queries_go_round_a_lasting_cut_until_it_heals() {
    let lab = Named(format!("detour-{}", std::process::id()));
    lab.run("up --machines 6");
    let url = lab.run("urls").lines().next().unwrap().parse().unwrap();
    let go_round = async {
        let mut client = Client::connect(&url).await?;
        client.run("CREATE TABLE parcels (id int8 PRIMARY KEY)").await?;
        // A write needs all six nodes, and one of them now hears only node 6.
        lab.run("partition 2,3,4,5 --from 1 --one-way");
        let detours = "SELECT count(*) FROM leasegrid.links WHERE node = 1 AND via = 6";
        while client.run(detours).await?.only_row()?.get::<i64>(0)? < 4 {}
        client.run("INSERT INTO parcels SELECT generate_series(1, 20000)").await?;
        client.run("SET leasegrid.workers = 6").await?;
        let pairs = client.run("SELECT count(*) FROM parcels a JOIN parcels b ON a.id = b.id + 1").await?;
        lab.run("heal");
        while client.run(detours).await?.only_row()?.get::<i64>(0)? > 0 {}
        pairs.only_row()?.get::<i64>(0)
    };
    let machine = std::fs::File::open(format!("/run/netns/leasegrid.{}.1", lab.0)).unwrap();
    move_into_link_name_space(machine.as_fd(), None).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let pairs = runtime.block_on(async { timeout(Duration::from_secs(120), go_round).await });
    assert_eq!(pairs.expect("it would wait for ever"), Ok(19_999));
}

#[test]
#[ignore = "needs root"]
fn a_flood_stays_under_the_cap_and_fails_when_renewals_do() {
    let capped = report("flood incast --workers 8 --rate 10mbit --seconds 3");
    let mbit_s = capped["figures"]["shuffled_mbit_s"].as_f64().unwrap();
    assert!(mbit_s > 0.0 && mbit_s <= 10.0, "{capped}");

    let few = report("flood incast --workers 8 --packets 4000 --seconds 2");
    let mbit_s = few["figures"]["shuffled_mbit_s"].as_f64().unwrap();
    assert!(mbit_s > 0.0 && mbit_s <= 4000.0 * 1500.0 * 8.0 / 1e6, "{few}");

    let lossy = report("flood incast --workers 8 --loss 100 --seconds 1");
    assert!(lossy["figures"]["renewal_p99_ms"].is_null() && !held(&lossy, "under 200 ms"), "{lossy}");
}

#[test]
#[ignore = "needs root"]
fn a_scenario_runs_every_phase_and_checks_its_answers() {
    let report = report("run shuffle-flood --size 5000 --seconds 1");
    assert!(held(&report, "every join is right") && held(&report, "every export is complete"), "{report}");
    for phase in ["idle", "load", "join", "export", "repair"] {
        assert!(report["figures"][format!("{phase}_renewal_count")].as_u64() > Some(0), "{report}");
    }
}

/// Here and below, bounds on time are left to runs on an idle machine.
#[test]
#[ignore = "needs root"]
fn a_paused_holder_writes_nothing_once_it_wakes() {
    let report = report("run paused-holder --size 1000");
    for promise in
        ["every new token is higher", "every stale write fails", "its new holder's write and no other"]
    {
        assert!(held(&report, promise), "{report}");
    }
}

#[test]
#[ignore = "needs root"]
fn a_slow_reader_makes_no_node_grow_and_is_told_of_its_cancel() {
    let report = report("run slow-coordinator --size 200000 --seconds 2");
    assert!(held(&report, "no node grows") && held(&report, "ends with error 57014"), "{report}");
}

#[test]
#[ignore = "needs root"]
fn an_interrupt_removes_the_lab_and_its_processes() {
    let mut child = lab("flood all-to-all --rate 1mbit --seconds 600").spawn().unwrap();
    let name = format!("run-{}", child.id());
    let peer = loop {
        let namespace = format!("leasegrid.{name}.8");
        let pids = Command::new("ip").args(["netns", "pids", &namespace]).output().unwrap().stdout;
        // The credentials are written once the lab's own tools have finished.
        let has_peers = Path::new(&format!("/var/lib/leasegrid-lab/{name}/cluster.pem")).exists();
        match String::from_utf8(pids).unwrap().lines().next() {
            Some(pid) if has_peers => break pid.to_owned(),
            _ => assert_eq!(child.try_wait().unwrap(), None),
        }
    };
    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    assert!(!child.wait().unwrap().success());
    assert!(is_gone(&name) && has_ended(&peer));
}

#[test]
#[ignore = "needs root"]
fn a_missing_tool_is_named() {
    let output = lab("flood incast").env("PATH", "/nonexistent").output().unwrap();
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("install the iproute2 package"), "{output:?}");
}
