//! The five transactions of clauses 2.4 to 2.8. Statements that need no answer of each other share a round trip.

use anyhow::{Result, ensure};
use fastrand::Rng;
use lg_client::{Client, Param, Row};

use super::random::{self, DISTRICTS, ITEMS, money, percent};
use crate::closed_loop::Worker;

/// A statement, and its parameters as text.
type Statement = (&'static str, Vec<String>);

macro_rules! sql {
    ($text:literal $(, $param:expr)* $(,)?) => { ($text, vec![$($param.to_string()),*]) };
}

pub struct Terminal {
    pub client: Client,
    pub rng: Rng,
    pub home: u32,
    /// Whose stock it watches.
    pub district: u32,
    pub warehouses: u32,
}

impl Worker for Terminal {
    async fn serve(&mut self) -> Result<Option<u64>> {
        let district = self.rng.u32(1..=DISTRICTS);
        Ok(Some(match self.rng.u8(..100) {
            0..45 => self.new_order(district).await?,
            45..88 => self.payment(district).await?,
            88..92 => self.order_status(district).await.map(|()| 0)?,
            92..96 => self.delivery().await?,
            _ => self.stock_level().await.map(|()| 0)?,
        }))
    }

    async fn recover(&mut self) -> Result<()> {
        Ok(self.client.run("ROLLBACK").await.map(drop)?)
    }
}

impl Terminal {
    /// Returns the rows of all.
    async fn send(&mut self, all: &[Statement]) -> Result<Vec<Row>> {
        let params = all.iter().map(|(_, params)| Vec::from_iter(params.iter().map(|param| param as Param)));
        let params = Vec::from_iter(params);
        let all = Vec::from_iter(all.iter().zip(&params).map(|((sql, _), params)| (*sql, &params[..])));
        Ok(self.client.pipeline(all).await?.rows)
    }

    fn warehouse(&mut self, percent_remote: u8) -> u32 {
        let is_remote = self.warehouses > 1 && percent(&mut self.rng, percent_remote);
        let step = if is_remote { self.rng.u32(1..self.warehouses) } else { 0 };
        (self.home - 1 + step) % self.warehouses + 1
    }

    /// Most are the middle one of those with some last name.
    async fn customer(&mut self, w: u32, d: u32) -> Result<u32> {
        if percent(&mut self.rng, 40) {
            return Ok(random::customer(&mut self.rng));
        }
        let last = random::last_name(&mut self.rng, random::ASKED_NAMES);
        let find = sql!(
            "SELECT c_id FROM tpcc_customer WHERE c_w_id = $1 AND c_d_id = $2 AND c_last = $3 ORDER BY c_first",
            w,
            d,
            last
        );
        let namesakes = self.send(&[find]).await?;
        ensure!(!namesakes.is_empty(), "district {w}/{d} has no customer named {last}");
        Ok(namesakes[(namesakes.len() - 1) / 2].get(0)?)
    }

    /// Returns how many orders it added. One in a hundred names an item that does not exist.
    async fn new_order(&mut self, d: u32) -> Result<u64> {
        let (w, c, count) = (self.home, random::customer(&mut self.rng), self.rng.usize(5..=15));
        let line = |_| (self.warehouse(1), random::item(&mut self.rng), self.rng.u64(1..=10));
        let mut lines = Vec::from_iter((0..count).map(line));
        // So that no two orders deadlock.
        lines.sort_unstable();
        let is_mistaken = percent(&mut self.rng, 1);
        if is_mistaken {
            lines[count - 1].1 = ITEMS + 1;
        }
        let mut reads = vec![
            sql!("BEGIN"),
            sql!("SELECT w_tax FROM tpcc_warehouse WHERE w_id = $1", w),
            sql!(
                "SELECT c_discount, c_last, c_credit FROM tpcc_customer WHERE c_w_id = $1 AND c_d_id = $2 AND c_id = $3",
                w,
                d,
                c
            ),
        ];
        for (_, item, _) in &lines {
            reads.push(sql!("SELECT i_price, i_name, i_data FROM tpcc_item WHERE i_id = $1", item));
        }
        reads.push(sql!(
            "UPDATE tpcc_district SET d_next_o_id = d_next_o_id + 1 WHERE d_w_id = $1 AND d_id = $2
             RETURNING d_next_o_id - 1, d_tax",
            w,
            d
        ));
        for (supplier, item, quantity) in &lines {
            reads.push(sql!(
                "UPDATE tpcc_stock SET s_quantity = s_quantity - $3 + CASE WHEN s_quantity - $3 < 10 THEN 91 ELSE 0 END,
                     s_ytd = s_ytd + $3, s_order_cnt = s_order_cnt + 1, s_remote_cnt = s_remote_cnt + $4
                 WHERE s_w_id = $1 AND s_i_id = $2
                 RETURNING s_quantity, s_dist_01, s_dist_02, s_dist_03, s_dist_04, s_dist_05, s_dist_06, s_dist_07,
                     s_dist_08, s_dist_09, s_dist_10, s_data",
                supplier, item, quantity, u8::from(*supplier != w)
            ));
        }
        let (rows, known) = (self.send(&reads).await?, count - usize::from(is_mistaken));
        ensure!(rows.len() == 3 + 2 * known, "an order of {known} items read {} rows", rows.len());
        if is_mistaken {
            return self.recover().await.map(|()| 0);
        }
        let (items, o, stocks) = (&rows[2..], rows[2 + count].get::<u32>(0)?, &rows[3 + count..]);
        let is_local = u8::from(lines.iter().all(|(supplier, ..)| *supplier == w));
        let mut writes = vec![
            sql!(
                "INSERT INTO tpcc_order VALUES ($1, $2, $3, $4, now(), NULL, $5, $6)",
                w,
                d,
                o,
                c,
                count,
                is_local
            ),
            sql!("INSERT INTO tpcc_new_order VALUES ($1, $2, $3)", w, d, o),
        ];
        for (nth, (supplier, item, quantity)) in lines.into_iter().enumerate() {
            let amount = money(quantity * (items[nth].get::<f64>(0)? * 100.0).round() as u64);
            let (left, note) = (stocks[nth].get::<i32>(0)?, stocks[nth].get::<String>(d as usize)?);
            ensure!((10..=100).contains(&left), "warehouse {supplier} has {left} of item {item}");
            writes.push(sql!(
                "INSERT INTO tpcc_order_line VALUES ($1, $2, $3, $4, $5, $6, NULL, $7, $8, $9)",
                w,
                d,
                o,
                nth + 1,
                item,
                supplier,
                quantity,
                amount,
                note
            ));
        }
        writes.push(sql!("COMMIT"));
        self.send(&writes).await.map(|_| 1)
    }

    /// Returns the cents that were paid.
    async fn payment(&mut self, d: u32) -> Result<u64> {
        let (w, c_w, cents) = (self.home, self.warehouse(15), self.rng.u64(100..=500_000));
        let (c_d, amount) = (if c_w == w { d } else { self.rng.u32(1..=DISTRICTS) }, money(cents));
        let c = self.customer(c_w, c_d).await?;
        let updates = [
            sql!("BEGIN"),
            sql!(
                "UPDATE tpcc_customer SET c_balance = c_balance - $4, c_ytd_payment = c_ytd_payment + $4,
                     c_payment_cnt = c_payment_cnt + 1,
                     c_data = CASE c_credit WHEN 'BC' THEN left($5 || c_data, 500) ELSE c_data END
                 WHERE c_w_id = $1 AND c_d_id = $2 AND c_id = $3
                 RETURNING c_first, c_middle, c_last, c_street_1, c_street_2, c_city, c_state, c_zip, c_phone, c_since,
                     c_credit, c_credit_lim, c_discount, c_balance, left(c_data, 200)",
                c_w, c_d, c, amount, format!("{c} {c_d} {c_w} {d} {w} {amount} ")
            ),
            sql!(
                "UPDATE tpcc_district SET d_ytd = d_ytd + $3 WHERE d_w_id = $1 AND d_id = $2
                 RETURNING d_name, d_street_1, d_street_2, d_city, d_state, d_zip",
                w, d, amount
            ),
            sql!(
                "UPDATE tpcc_warehouse SET w_ytd = w_ytd + $2 WHERE w_id = $1
                 RETURNING w_name, w_street_1, w_street_2, w_city, w_state, w_zip",
                w, amount
            ),
        ];
        let rows = self.send(&updates).await?;
        ensure!(rows.len() == 3, "a payment changed {} rows", rows.len());
        let names = format!("{}    {}", rows[2].get::<String>(0)?, rows[1].get::<String>(0)?);
        let record = sql!(
            "INSERT INTO tpcc_history VALUES ($1, $2, $3, $4, $5, now(), $6, $7)",
            c_w,
            c_d,
            c,
            w,
            d,
            amount,
            names
        );
        self.send(&[record, sql!("COMMIT")]).await.map(|_| cents)
    }

    async fn order_status(&mut self, d: u32) -> Result<()> {
        let (w, c) = (self.home, self.customer(self.home, d).await?);
        let reads = [
            sql!("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"),
            sql!(
                "SELECT c_balance, c_first, c_middle, c_last FROM tpcc_customer
                 WHERE c_w_id = $1 AND c_d_id = $2 AND c_id = $3",
                w,
                d,
                c
            ),
            sql!(
                "SELECT o_id, o_ol_cnt, o_entry_d, o_carrier_id FROM tpcc_order
                 WHERE o_w_id = $1 AND o_d_id = $2 AND o_c_id = $3 ORDER BY o_id DESC LIMIT 1",
                w,
                d,
                c
            ),
        ];
        let rows = self.send(&reads).await?;
        ensure!(rows.len() == 2, "customer {w}/{d}/{c} or that one's last order is missing");
        let (o, count) = (rows[1].get::<u32>(0)?, rows[1].get::<usize>(1)?);
        let read = sql!(
            "SELECT ol_i_id, ol_supply_w_id, ol_quantity, ol_amount, ol_delivery_d FROM tpcc_order_line
             WHERE ol_w_id = $1 AND ol_d_id = $2 AND ol_o_id = $3",
            w,
            d,
            o
        );
        let lines = self.send(&[read, sql!("COMMIT")]).await?.len();
        ensure!(lines == count, "order {w}/{d}/{o} has {lines} of its {count} lines");
        Ok(())
    }

    /// Returns how many orders it delivered. It passes over one that another delivery has just taken.
    async fn delivery(&mut self) -> Result<u64> {
        let (w, carrier) = (self.home, self.rng.u32(1..=10));
        let oldest = (1..=DISTRICTS).map(|d| {
            sql!(
                "SELECT no_d_id, no_o_id FROM tpcc_new_order WHERE no_w_id = $1 AND no_d_id = $2 ORDER BY no_o_id LIMIT 1",
                w, d
            )
        });
        let (mut claims, mut deliveries, mut bills) = (vec![sql!("BEGIN")], Vec::new(), Vec::new());
        for row in self.send(&Vec::from_iter(oldest)).await? {
            claims.push(sql!(
                "DELETE FROM tpcc_new_order WHERE no_w_id = $1 AND no_d_id = $2 AND no_o_id = $3 RETURNING no_d_id, no_o_id",
                w, row.get::<u32>(0)?, row.get::<u32>(1)?
            ));
        }
        for row in self.send(&claims).await? {
            let (d, o) = (row.get::<u32>(0)?, row.get::<u32>(1)?);
            deliveries.push(sql!(
                "UPDATE tpcc_order SET o_carrier_id = $4 WHERE o_w_id = $1 AND o_d_id = $2 AND o_id = $3
                 RETURNING o_d_id, o_c_id, o_ol_cnt",
                w,
                d,
                o,
                carrier
            ));
            deliveries.push(sql!(
                "UPDATE tpcc_order_line SET ol_delivery_d = now() WHERE ol_w_id = $1 AND ol_d_id = $2 AND ol_o_id = $3
                 RETURNING (ol_amount * 100)::int",
                w, d, o
            ));
        }
        let mut rows = self.send(&deliveries).await?.into_iter();
        while let Some(order) = rows.next() {
            let amounts = rows.by_ref().take(order.get(2)?).map(|line| line.get::<u64>(0));
            bills.push(sql!(
                "UPDATE tpcc_customer SET c_balance = c_balance + $4, c_delivery_cnt = c_delivery_cnt + 1
                 WHERE c_w_id = $1 AND c_d_id = $2 AND c_id = $3",
                w,
                order.get::<u32>(0)?,
                order.get::<u32>(1)?,
                money(amounts.sum::<Result<_, _>>()?)
            ));
        }
        let delivered = bills.len() as u64;
        bills.push(sql!("COMMIT"));
        self.send(&bills).await.map(|_| delivered)
    }

    async fn stock_level(&mut self) -> Result<()> {
        let (w, d, threshold) = (self.home, self.district, self.rng.u32(10..=20));
        let next = "SELECT d_next_o_id FROM tpcc_district WHERE d_w_id = $1 AND d_id = $2";
        let next: u32 = self.client.query(next, &[&w, &d]).await?.only_row()?.get(0)?;
        let scarce = "SELECT count(DISTINCT s_i_id) FROM tpcc_order_line JOIN tpcc_stock ON s_i_id = ol_i_id
            WHERE ol_w_id = $1 AND ol_d_id = $2 AND ol_o_id < $3 AND ol_o_id >= $3 - 20 AND s_w_id = $1 AND s_quantity < $4";
        let scarce: u32 =
            self.client.query(scarce, &[&w, &d, &next, &threshold]).await?.only_row()?.get(0)?;
        ensure!(scarce <= 20 * 15, "twenty orders had {scarce} items");
        Ok(())
    }
}
