//! The console in a real browser, driven over WebDriver.

use std::io::{BufRead, BufReader, Cursor, Read, Write};
use std::net::TcpStream;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use futures::SinkExt;
use serde_json::{Value, json};

use crate::common::{Cluster, free_ports};

const MARKUP: &str = "<img src=x onerror=alert(1)></td><b>bold</b>";

struct Browser {
    driver: Child,
    port: u16,
    session: String,
}

impl Browser {
    fn start() -> Browser {
        let port = free_ports();
        let driver = Command::new("chromedriver").arg(format!("--port={port}")).stdout(Stdio::null()).spawn();
        let mut browser =
            Browser { driver: driver.expect("chromedriver is on the PATH"), port, session: String::new() };
        eventually("chromedriver", || TcpStream::connect(("127.0.0.1", port)).is_ok());
        let mut args =
            vec!["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync"];
        args.extend(["--disable-background-networking", "--disable-component-update"]);
        args.extend(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
        let options =
            json!({ "capabilities": { "alwaysMatch": { "goog:chromeOptions": { "args": args } } } });
        browser.session = format!("/{}", browser.call("POST", "", options)["sessionId"].as_str().unwrap());
        browser
    }

    fn call(&self, method: &str, path: &str, body: Value) -> Value {
        let (mut stream, body) = (TcpStream::connect(("127.0.0.1", self.port)).unwrap(), body.to_string());
        let head = format!("{method} /session{}{path} HTTP/1.1\r\nHost: localhost", self.session);
        write!(stream, "{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len()).unwrap();
        let mut reader = BufReader::new(stream);
        reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()).for_each(drop);
        let answer: Value =
            serde_json::Deserializer::from_reader(reader).into_iter().next().unwrap().unwrap();
        assert!(answer["value"]["error"].is_null(), "{answer}");
        answer["value"].clone()
    }

    fn find(&self, selector: &str) -> Vec<String> {
        let found = self.call("POST", "/elements", json!({ "using": "css selector", "value": selector }));
        let id =
            |element: &Value| element.as_object().unwrap().values().next().unwrap().as_str().unwrap().into();
        found.as_array().unwrap().iter().map(id).collect()
    }

    fn log_in(&self, password: &str) {
        let field = &self.find("#password")[0];
        self.call("POST", &format!("/element/{field}/clear"), json!({}));
        self.call("POST", &format!("/element/{field}/value"), json!({ "text": format!("{password}\n") }));
    }

    /// Shows the console of node 1, whose address it returns.
    fn open(&self, cluster: &Cluster) -> String {
        let address = cluster.status()["nodes"][0]["http_addr"].as_str().unwrap().to_owned();
        self.call("POST", "/url", json!({ "url": format!("http://{address}") }));
        address
    }

    fn log_in_to(&self, cluster: &Cluster) {
        self.log_in(&password(cluster));
        self.see("#node-count", "8 of 8 up");
    }

    fn evaluate(&self, expression: &str, argument: &str) -> String {
        let script = json!({ "script": format!("return {expression} ?? ''"), "args": [argument] });
        self.call("POST", "/execute/sync", script).as_str().unwrap().into()
    }

    fn text(&self, selector: &str) -> String {
        self.evaluate("document.querySelector(arguments[0])?.innerText", selector)
    }

    /// Waits until the text is visible there.
    fn see(&self, selector: &str, text: &str) {
        eventually(text, || self.text(selector).contains(text));
    }

    fn assert_fits_a_phone(&self) {
        let screen = json!({ "width": 320, "height": 640, "deviceScaleFactor": 1, "mobile": true });
        self.call(
            "POST",
            "/goog/cdp/execute",
            json!({ "cmd": "Emulation.setDeviceMetricsOverride", "params": screen }),
        );
        eventually("a narrow page", || {
            self.evaluate("String(document.documentElement.scrollWidth)", "") == "320"
        });
    }

    /// How many unconnected pieces the plot of commits has.
    fn pieces(&self) -> usize {
        self.evaluate("document.querySelector(arguments[0])?.getAttribute('d')", "#commits path")
            .matches('M')
            .count()
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        if !self.session.is_empty() {
            self.call("DELETE", "", json!({}));
        }
        self.driver.kill().and_then(|()| self.driver.wait()).unwrap();
    }
}

fn password(cluster: &Cluster) -> String {
    std::fs::read_to_string(cluster.dir().join("secrets/password")).unwrap().trim().into()
}

fn eventually(what: &str, reached: impl Fn() -> bool) {
    let started = Instant::now();
    while !reached() {
        assert!(started.elapsed() < Duration::from_secs(60), "still waiting for {what}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Chromium and chromedriver"]
async fn the_console_needs_a_login_and_shows_markup_as_text() {
    let cluster = Cluster::start_with(8, &["--", "--zone", MARKUP]);
    let (holder, waiter, analyst) =
        (cluster.connect(2).await, cluster.connect(3).await, cluster.connect(4).await);
    holder.batch_execute("CREATE TABLE tags (name text PRIMARY KEY)").await.unwrap();
    // With one space it would be another key.
    let key = || format!("two  {MARKUP}");
    holder.execute("SELECT lease_acquire('tags', $1::text, ttl => '300s')", &[&key()]).await.unwrap();
    tokio::spawn(async move { waiter.execute("INSERT INTO tags VALUES ($1)", &[&key()]).await });
    let endless = format!(
        "SELECT count(*) AS \"{MARKUP}\" FROM generate_series(1, 1000000000000) AS i WHERE i % 7 = 0"
    );
    tokio::spawn(async move { analyst.batch_execute(&endless).await });

    let browser = Browser::start();
    browser.open(&cluster);
    browser.log_in("guess");
    browser.see("#refusal", "the password is wrong");
    assert!(browser.find("#nodes li").is_empty());

    browser.log_in_to(&cluster);
    browser.see("body", "All data is writable");
    browser.see("#contended", &key());
    browser.see("#queries", MARKUP);
    browser.see("#traffic", "exchange");
    browser.see("#nodes h3", MARKUP);
    assert!(browser.find("main img, main b").is_empty());
    browser.assert_fits_a_phone();

    cluster.kill(8);
    browser.see("#node-count", "7 of 8 up");
    browser.see("#nodes h3", "7 of 8 up");
    browser.see("#queries", "Incomplete: ");
}

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn the_console_withdraws_its_figures_while_its_node_is_silent() {
    let (cluster, browser) = (Cluster::start(), Browser::start());
    browser.open(&cluster);
    browser.log_in_to(&cluster);
    eventually("a line", || browser.pieces() > 0);
    let second = format!("http://{}/", cluster.status()["nodes"][1]["http_addr"].as_str().unwrap());
    let (now, mut last_heard) = (|| browser.evaluate("new Date().toISOString()", ""), String::new());
    for is_killed in [false, true] {
        if is_killed {
            cluster.kill(1)
        } else {
            cluster.pause(1)
        }
        browser.see("body", "This console's node has not answered since");
        let since = browser.evaluate("document.querySelector('#last-heard').dateTime", "");
        assert!(last_heard < since && since < now(), "{since}");
        last_heard = since;
        assert_eq!(browser.evaluate("document.querySelector('#consoles a').href", ""), second);
        browser.see("#node-count", "unknown");
        browser.see("#redundancy-text", "unknown");
        browser.see("#commits", "commits –");
        browser.see("#contended", "Unknown");
        browser.see("#queries", "Unknown");
        assert!(browser.find("#nodes .up").is_empty());
        let pieces = browser.pieces();
        if is_killed {
            cluster.up()
        } else {
            cluster.resume(1)
        }
        eventually("a new line", || browser.pieces() > pieces);
        browser.see("#node-count", "8 of 8 up");
        eventually("the notice to go", || !browser.text("body").contains("has not answered"));
    }
}

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn without_a_leader_the_console_shows_which_nodes_and_voters_answer() {
    let (cluster, browser) = (Cluster::start(), Browser::start());
    let address = browser.open(&cluster);
    browser.log_in_to(&cluster);
    let status = cluster.wait_until_healthy();
    let voters =
        status["nodes"].as_array().unwrap().iter().filter(|node| node["voter"] == true && node["id"] != 1);
    let killed = Vec::from_iter(voters.take(3).map(|node| node["id"].as_u64().unwrap() as u16));
    // All stop at once, or the leader might give the vote of the first to another.
    killed.iter().for_each(|&node| cluster.pause(node));
    killed.iter().for_each(|&node| cluster.kill(node));

    browser.see("body", "nodes answer. The plots");
    assert!(browser.find("#verdict.good").is_empty());
    assert!(browser.find("#nodes .up").len() < 8);
    browser.see("#findings", "no leader answers");
    browser.see("#node-count", "5 of 8 answer");
    browser.see("#node-count", &format!("Silent voters: {}.", lg_types::list(&killed)));
    browser.see("#nodes", "answers, voter");
    browser.see("#nodes", "silent, voter");
    browser.see("#silent", "Only 5 of 8 nodes answer");
    assert!(browser.find("#nodes .up").is_empty());
    let (mut stream, mut metrics) = (TcpStream::connect(address).unwrap(), String::new());
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_string(&mut metrics).unwrap();
    let counts: Vec<_> = metrics.lines().filter(|line| line.starts_with("leasegrid_nodes")).collect();
    assert_eq!(counts, ["leasegrid_nodes{state=\"unknown\"} 8"]);

    cluster.kill(1);
    browser.see("#consoles", "Node");
    let links = browser.text("#consoles");
    assert!(killed.iter().all(|node| !links.contains(&node.to_string())), "{links}");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Chromium and chromedriver"]
async fn the_console_lists_holders_of_ranges_and_writes_and_says_what_it_leaves_out() {
    let (cluster, browser) = (Cluster::start(), Browser::start());
    let (holder, loader) = (cluster.connect(2).await, cluster.connect(4).await);
    holder.batch_execute("CREATE TABLE t (id int PRIMARY KEY, v int)").await.unwrap();
    holder.batch_execute("INSERT INTO t SELECT i, 0 FROM generate_series(1, 200) AS i").await.unwrap();
    // As text, none of the waiters' keys lies between these two.
    holder.batch_execute("BEGIN; UPDATE t SET v = 1 WHERE id BETWEEN 9 AND 100").await.unwrap();
    let _copy = loader.copy_in::<_, &[u8]>("COPY t FROM STDIN").await.unwrap();
    let wait_for = async |id: i32| {
        let waiter = cluster.connect(3).await;
        tokio::spawn(
            async move { waiter.batch_execute(&format!("UPDATE t SET v = 2 WHERE id = {id}")).await },
        );
    };
    wait_for(15).await;
    browser.open(&cluster);
    browser.log_in_to(&cluster);
    let pid: i32 = holder.query_one("SELECT pg_backend_pid()", &[]).await.unwrap().get(0);
    browser.see("#contended", &format!("leasegrid on node 2 (pid {pid}, exclusive) with 9 to "));
    browser.see("#contended", &format!("SELECT pg_terminate_backend({pid})"));
    browser.see("#statements", "INSERT INTO t SELECT i, $1 FROM");
    browser.see("#queries", "UPDATE t SET v = 2 WHERE id = 15");
    browser.see("#queries", "COPY t FROM STDIN");
    for id in 20..42 {
        wait_for(id).await;
    }
    browser.see("#contended", "3 more are not shown");
    browser.see("#queries", "4 more are not shown");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Chromium and chromedriver"]
async fn the_console_names_databases_and_its_remedies_work_from_another() {
    let (cluster, browser) = (Cluster::start(), Browser::start());
    let operator = cluster.connect(1).await;
    operator.batch_execute("CREATE DATABASE other").await.unwrap();
    let mut holders = Vec::new();
    operator
        .batch_execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)")
        .await
        .unwrap();
    operator.batch_execute("SELECT lease_acquire('t', 2, ttl => '300s')").await.unwrap();
    for _ in 0..7 {
        holders.push(cluster.connect(2).await);
        holders.last().unwrap().batch_execute("BEGIN; SELECT FROM t WHERE id = 1 FOR SHARE").await.unwrap();
    }
    let mut pids = Vec::new();
    for id in [1, 2] {
        let waiter = cluster.connect(3).await;
        pids.push(waiter.query_one("SELECT pg_backend_pid()", &[]).await.unwrap().get::<_, i32>(0));
        tokio::spawn(async move { waiter.batch_execute(&format!("DELETE FROM t WHERE id = {id}")).await });
    }
    browser.open(&cluster);
    browser.log_in_to(&cluster);
    pids.iter().for_each(|pid| browser.see("#queries", &format!("3\t{pid}\tleasegrid\tleasegrid")));

    let remedy = |part: &str| {
        let cell = "[...document.querySelectorAll('#contended td')].map(own => own.innerText)
            .find(text => text.includes(arguments[0]))";
        let mut cells = (0..600).map(|_| {
            std::thread::sleep(Duration::from_millis(100));
            browser.evaluate(cell, part)
        });
        cells.find(|text| !text.is_empty()).expect(part)
    };
    let (revoke, terminate) = (remedy("lease_revoke('leasegrid.public.t'"), remedy("/* and 2 more */"));
    let mut elsewhere: tokio_postgres::Config = cluster.url(1).parse().unwrap();
    let (elsewhere, connection) = elsewhere.dbname("other").connect(tokio_postgres::NoTls).await.unwrap();
    tokio::spawn(connection);
    elsewhere.batch_execute("CREATE TABLE t (id int PRIMARY KEY)").await.unwrap();
    assert!(elsewhere.query_one(&revoke, &[]).await.unwrap().get::<_, bool>(0), "{revoke}");
    elsewhere.batch_execute(&terminate).await.unwrap();
    eventually("five sessions to end", || holders.iter().filter(|holder| holder.is_closed()).count() == 5);
}

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn a_refusal_ends_with_the_next_attempt_and_a_selection_outlasts_a_refresh() {
    let (cluster, browser) = (Cluster::start(), Browser::start());
    browser.open(&cluster);
    browser.log_in("guess");
    browser.see("#refusal", "the password is wrong");
    cluster.pause(1);
    browser.log_in(&password(&cluster));
    assert_eq!(["#refusal", "#log-in"].map(|part| browser.text(part)), ["", "Logging in…"]);
    cluster.resume(1);

    // On a busy machine a late answer may change the text itself.
    let outlasts_refreshes = |_| {
        browser.see("#contended", "Nobody is waiting");
        browser.evaluate(
            "getSelection().selectAllChildren(document.querySelector(arguments[0]))",
            "#contended td",
        );
        std::thread::sleep(Duration::from_secs(7));
        browser.evaluate("String(getSelection())", "").contains("Nobody is waiting")
    };
    assert!((0..5).any(outlasts_refreshes));

    let log_out = "(logout.click(), logout.textContent)";
    assert_eq!(browser.evaluate(log_out, ""), "Logging out…");
    browser.see("body", "Administrator's password");
}

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn a_login_takes_any_script_starts_once_and_lasts_until_the_password_changes() {
    let (cluster, browser) = (Cluster::start(), Browser::start());
    cluster.succeed("down", &[]);
    std::fs::write(cluster.dir().join("secrets/password"), "пароль-é-密码").unwrap();
    cluster.up();
    browser.open(&cluster);
    browser.log_in("догадка");
    browser.see("#refusal", "the password is wrong");
    // Without timers, each poll asks once.
    let twice = "(setTimeout = () => {}, performance.clearResourceTimings(), password.value = arguments[0],
        login.requestSubmit(), login.requestSubmit())";
    browser.evaluate(twice, &password(&cluster));
    let answers =
        |path| browser.evaluate("String(performance.getEntriesByName(location + arguments[0]).length)", path);
    eventually("both logins and their polls", || answers("api/login").as_str() >= "3");
    browser.see("#commits", "now");
    eventually("the jobs", || !browser.text("#jobs").is_empty());
    assert_eq!(["api/login", "api/readings"].map(answers), ["3", "1"]);

    browser.call("POST", "/refresh", json!({}));
    browser.see("#queries", "No query is running");
    assert!(
        !browser
            .evaluate("JSON.stringify([sessionStorage, localStorage, document.cookie])", "")
            .contains("密码")
    );
    browser.call("POST", &format!("/element/{}/click", browser.find("#logout")[0]), json!({}));
    browser.see("body", "Administrator's password");

    browser.log_in_to(&cluster);
    cluster.succeed("down", &[]);
    std::fs::write(cluster.dir().join("secrets/password"), "another").unwrap();
    cluster.up();
    browser.see("body", "Administrator's password");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Chromium and chromedriver"]
async fn the_console_shows_disks_and_background_jobs() {
    let cluster = Cluster::start_with(8, &["--", "--rebuild-after-secs", "600"]);
    let (browser, loader) = (Browser::start(), cluster.connect(2).await);
    loader.batch_execute("CREATE TABLE t (id int PRIMARY KEY, v text)").await.unwrap();
    let mut copy = Box::pin(loader.copy_in("COPY t FROM STDIN").await.unwrap());
    copy.send(Cursor::new(String::from_iter((0..100_000).map(|id| format!("{id}\t{id:0100}\n")))))
        .await
        .unwrap();
    browser.open(&cluster);
    browser.log_in_to(&cluster);
    browser.see("#nodes", "% full");
    browser.see("#disks", "iB free");
    browser.see("#jobs", "Loading t\tnode 2");
    copy.as_mut().finish().await.unwrap();

    let holder = |status: &Value| {
        let mut others = status["nodes"].as_array()?.iter().skip(1);
        others.find(|node| node["shard_bytes"].as_i64() > Some(0))?["id"].as_u64()
    };
    cluster.kill(holder(&cluster.wait_for("shards", |status| holder(status).is_some())).unwrap() as u16);
    browser.see("#jobs", "Rebuilding shards");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Chromium and chromedriver"]
async fn a_renewal_slower_than_the_last_bucket_is_plotted_as_such() {
    let (cluster, browser) = (Cluster::start(), Browser::start());
    let holder = cluster.connect(1).await;
    holder.batch_execute("CREATE TABLE t (id int PRIMARY KEY)").await.unwrap();
    holder.batch_execute("SELECT lease_acquire('t', 1, ttl => '300s')").await.unwrap();
    browser.open(&cluster);
    browser.log_in_to(&cluster);
    // On a busy machine a reading may be missed, and the renewal with it.
    for _ in 0..5 {
        browser.see("#renewals", "p99");
        (2..=8).for_each(|node| cluster.pause(node));
        let resume = async {
            tokio::time::sleep(Duration::from_secs(4)).await;
            (2..=8).for_each(|node| cluster.resume(node));
        };
        tokio::join!(holder.batch_execute("SELECT lease_renew()"), resume).0.unwrap();
        tokio::time::sleep(Duration::from_secs(3)).await;
        if browser.text("#renewals").contains("≥ 3,000") {
            return;
        }
    }
    panic!("the plot shows {}", browser.text("#renewals"));
}
