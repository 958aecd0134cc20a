//! Starting, stopping and looking at a cluster, as an operator does.

use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use crate::common::{Cluster, PROGRAM, free_ports};

fn refusal(args: &[&str]) -> String {
    let dir = tempfile::tempdir().unwrap();
    let output = Command::new(PROGRAM).args(args).current_dir(&dir).output().unwrap();
    assert!(!output.status.success());
    assert_eq!(dir.path().read_dir().unwrap().count(), 0, "a refused command leaves nothing behind");
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn bad_flags_are_refused_by_name() {
    let port = free_ports();
    let _taken = std::net::TcpListener::bind(("127.0.0.1", port + 3)).unwrap();
    let node = |more: &[&'static str]| [&["node", "--id", "1", "--dir", "d"], more].concat();
    for (args, expected) in [
        (vec!["up", "--nodes", "5"], "at least 6 nodes".to_owned()),
        (vec!["up", "--nodes", "5000"], "at most 4095 nodes".into()),
        (vec!["up", "--port", "65535"], "below 65536".into()),
        (vec!["up", "--port", &port.to_string()], format!("cannot use port {}", port + 3)),
        (vec!["status"], "no cluster in .leasegrid".into()),
        (vec!["node", "--id", "0"], "from 1 to 4095".into()),
        (node(&[]), "--peers is required".into()),
        (node(&["--peers", "1=127.0.0.1"]), "not HOST:PORT".into()),
        (node(&["--peers", "1=127.0.0.1:1,1=127.0.0.1:2"]), "lists node 1 twice".into()),
        (node(&["--peers", "1=127.0.0.1:1,2=127.0.0.1:2"]), "`leasegrid init` writes it".into()),
    ] {
        let said = refusal(&args);
        assert!(said.contains(&expected), "{args:?} said: {said}");
    }
}

#[test]
fn init_keeps_secrets_private_and_never_overwrites_them() {
    let dir = tempfile::tempdir().unwrap();
    let init = || Command::new(PROGRAM).arg("init").current_dir(&dir).output().unwrap();
    assert!(init().status.success());
    let files: Vec<_> =
        dir.path().join("leasegrid-secrets").read_dir().unwrap().map(Result::unwrap).collect();
    assert_eq!(files.len(), 4);
    assert!(files.iter().all(|file| file.metadata().unwrap().permissions().mode() & 0o777 == 0o600));
    assert!(String::from_utf8(init().stderr).unwrap().contains("already holds"));
}

#[test]
fn up_starts_only_the_nodes_that_are_down() {
    let cluster = Cluster::start();
    let pids = |status: serde_json::Value| {
        status["nodes"].as_array().unwrap().iter().map(|node| node["pid"].as_i64()).collect::<Vec<_>>()
    };
    let before = pids(cluster.wait_until_healthy());
    cluster.kill(3);
    assert_eq!(cluster.status()["nodes"][2]["state"], "down");
    cluster.wipe(3);
    cluster.up();
    let after = pids(cluster.wait_until_healthy());
    assert!((0..8).all(|index| after[index].is_some() && (after[index] == before[index]) == (index != 2)));

    cluster.succeed("down", &[]);
    assert_eq!(pids(cluster.status()), [None; 8]);
    assert!(!cluster.run("status", &[]).status.success());
}
