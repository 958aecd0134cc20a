//! Sends each key's work straight to the node that owns it, through one ordinary pool for each node. Copy this file
//! into your project. It needs `tokio` and `tokio-postgres`.
//!
//! Any node serves any key, so a route that is out of date costs a hop and nothing else.

use std::collections::BTreeMap;
use std::str::FromStr;
use std::sync::Mutex;
use std::time::Duration;

use tokio::time::{Instant, timeout};
use tokio_postgres::Client;

/// A node that gives no connection in this time is passed over for a while.
const PATIENCE: Duration = Duration::from_secs(2);
const SHUN_FOR: Duration = Duration::from_secs(5);

/// One node's pool, such as `deadpool_postgres::Pool`.
pub trait Pool: Clone {
    type Connection;
    type Error;

    fn get(&self) -> impl Future<Output = Result<Self::Connection, Self::Error>> + Send;

    fn client(connection: &Self::Connection) -> &Client;
}

/// Routes one table, whose primary key is a `K`, such as an `i64` or a `Uuid`.
pub struct RoutingPool<K, P> {
    table: String,
    open: Box<dyn Fn(&str) -> P + Send + Sync>,
    state: Mutex<State<K, P>>,
}

struct State<K, P> {
    /// The address of each tablet's owner, by its first key.
    owners: BTreeMap<Option<K>, String>,
    /// Each node's pool, and until when it is shunned.
    nodes: BTreeMap<String, (P, Instant)>,
    turn: usize,
}

impl<K: Ord + FromStr, P: Pool> RoutingPool<K, P> {
    /// `seeds` are a few nodes, as `host:port`. `open` makes the pool for such an address, without waiting.
    pub fn new(table: &str, seeds: &[&str], open: impl Fn(&str) -> P + Send + Sync + 'static) -> Self {
        assert!(!seeds.is_empty(), "a routing pool needs the address of at least one node");
        let nodes = seeds.iter().map(|&seed| (seed.into(), (open(seed), Instant::now()))).collect();
        let state = Mutex::new(State { owners: BTreeMap::new(), nodes, turn: 0 });
        RoutingPool { table: table.into(), open: Box::new(open), state }
    }

    /// A connection to the owner of `key` if that answers, and otherwise to any node. Give it a time limit.
    pub async fn get(&self, key: Option<K>) -> Result<P::Connection, P::Error> {
        loop {
            let (address, pool) = self.state.lock().unwrap().choose(&key);
            let error = match timeout(PATIENCE, pool.get()).await {
                Ok(Ok(connection)) => return Ok(connection),
                failed => failed.ok().and_then(Result::err),
            };
            let (nodes, now) = (&mut self.state.lock().unwrap().nodes, Instant::now());
            nodes.insert(address, (pool, now + SHUN_FOR));
            if let Some(error) = error.filter(|_| nodes.values().all(|(_, until)| *until > now)) {
                return Err(error);
            }
        }
    }

    /// Call this every few seconds. If it fails, the old routes stay.
    pub async fn refresh(&self) {
        let read = async {
            let tablets = "SELECT start_key, sql_addr FROM leasegrid.tablets WHERE table_name = $1";
            let connection = self.get(None).await.ok()?;
            P::client(&connection).query(tablets, &[&self.table]).await.ok()
        };
        let Ok(Some(tablets)) = timeout(SHUN_FOR, read).await else { return };
        // A tablet that starts between two whole keys shows bytes, and is left out.
        let routes = tablets.iter().filter_map(|tablet| {
            Some((tablet.get::<_, Option<&str>>(0).map(str::parse).transpose().ok()?, tablet.get(1)))
        });
        let State { owners, nodes, .. } = &mut *self.state.lock().unwrap();
        *owners = routes.collect();
        for owner in owners.values() {
            nodes.entry(owner.clone()).or_insert_with(|| ((self.open)(owner), Instant::now()));
        }
    }
}

impl<K: Ord, P: Clone> State<K, P> {
    fn choose(&mut self, key: &Option<K>) -> (String, P) {
        self.turn = (self.turn + 1) % self.nodes.len();
        let owner = self.owners.range(..=key).next_back().filter(|_| key.is_some()).map(|(_, owner)| owner);
        let mut in_turn = self.nodes.keys().cycle().skip(self.turn).take(self.nodes.len());
        let best =
            owner.into_iter().chain(in_turn.clone()).find(|node| self.nodes[*node].1 <= Instant::now());
        let address = best.or_else(|| in_turn.next()).expect("there is a seed");
        (address.clone(), self.nodes[address].0.clone())
    }
}
