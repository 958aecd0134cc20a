use lg_types::Key;
use lg_types::cluster::{Command, Heir, LogRef};

use super::*;
use crate::leader::shape::tests::cluster_with_a_table;

#[test]
fn a_node_that_has_all_the_load_sheds_its_whole_excess_in_one_round() {
    let mut planner = cluster_with_a_table(8);
    let log = |epoch| LogRef::new(epoch, &Vec::from_iter((1..=8).map(NodeId)), planner.map());
    let whole = planner.map().tablets().next().unwrap().clone();
    let (table, first) = (whole.table, log(whole.epoch));
    let new = (1..=24).map(|id| Heir { id: TabletId(id), log: first.clone() }).collect();
    let cuts = (1..24u8).map(|cut| Key::from(&[cut][..])).collect();
    planner.command(Command::Open { table, tablet: whole.id, log: first });
    planner.command(Command::Recut { table, old: vec![(whole.id, whole.epoch)], cuts, new });

    let busy = TabletReport { requests_per_second: 2000.0, ..TabletReport::default() };
    let reports = Reports::from_iter(planner.map().tablets().map(|piece| (piece.id, busy.clone())));
    let accounts = Accounts::from([(whole.owner.node, Arc::new(reports))]);
    let mut given = BTreeMap::<NodeId, usize>::new();
    for step in Balancer::default().plan(planner.map(), &accounts, Instant::now()) {
        let Action::HandOver(to, _) = step.action else { panic!("{step:?}") };
        *given.entry(to).or_default() += 1;
    }
    assert_eq!(Vec::from_iter(given.into_values()), [3; 7]);
}
