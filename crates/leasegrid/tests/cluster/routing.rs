//! The routing pool of examples/orders.

#[path = "../../../../examples/orders/routing.rs"]
mod example;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use tokio_postgres::{Client, Error, NoTls};

use self::example::{Pool, RoutingPool};
use crate::common::Cluster;

/// Connects afresh each time.
#[derive(Clone)]
struct Dialler {
    address: String,
    url: String,
}

impl Pool for Dialler {
    type Connection = (Client, String);
    type Error = Error;

    async fn get(&self) -> Result<(Client, String), Error> {
        let (client, connection) = tokio_postgres::connect(&self.url, NoTls).await?;
        tokio::spawn(connection);
        Ok((client, self.address.clone()))
    }

    fn client((client, _): &(Client, String)) -> &Client {
        client
    }
}

#[tokio::test]
async fn keys_go_to_their_owners_and_elsewhere_once_an_owner_has_died() {
    let cluster = Cluster::start_with(8, &["--", "--split-kib", "16"]);
    let (db, url) = (cluster.connect(1).await, cluster.url(1).split('?').next().unwrap().to_owned());
    db.batch_execute("CREATE TABLE parcels (id int PRIMARY KEY, note text)").await.unwrap();
    db.batch_execute("INSERT INTO parcels SELECT g, md5(g::text) FROM generate_series(0, 3999) g")
        .await
        .unwrap();
    let seed = url.parse::<lg_client::Url>().unwrap().to_string();
    let pool = RoutingPool::new("parcels", &[&seed.clone()], move |address| Dialler {
        address: address.into(),
        url: url.replace(&seed, address),
    });

    let deadline = Instant::now() + Duration::from_secs(120);
    let routes = loop {
        assert!(Instant::now() < deadline, "keys do not go to their owners");
        pool.refresh().await;
        let sql = "SELECT coalesce(start_key::int, 0), sql_addr FROM leasegrid.tablets
            WHERE table_name = 'parcels' AND coalesce(start_key, '0') ~ '^[0-9]+$'";
        let (mut owners, mut routes) = (Vec::<(i32, String)>::new(), Vec::new());
        for tablet in db.query(sql, &[]).await.unwrap() {
            let key = tablet.get(0);
            owners.push((key, tablet.get(1)));
            routes.push((key, pool.get(Some(key)).await.unwrap().1));
        }
        if routes == owners && BTreeSet::from_iter(owners.iter().map(|(_, owner)| owner)).len() > 2 {
            break routes;
        }
    };

    let (key, dead) = &routes[0];
    cluster.kill((1..=8).find(|node| cluster.url(*node).contains(dead)).unwrap());
    assert_ne!(&pool.get(Some(*key)).await.unwrap().1, dead);
}
