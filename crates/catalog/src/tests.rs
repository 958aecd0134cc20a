//! What the catalog works out from its entries must follow every change.

use std::collections::BTreeMap;

use lg_value::Type;

use super::*;

fn table(oid: Oid, name: &str, index: &str, sequence: Oid) -> Table {
    let default = Some(Definition::next_value_of(sequence));
    let index = Index::new(oid + 1, index.into(), TableId(u64::from(oid) + 1), vec![0], IndexKind::Plain);
    let columns = vec![Column { default, ..Column::new("a".into(), Type::Int4) }];
    Table {
        id: TableId(oid.into()),
        columns,
        indexes: vec![index],
        ..Table::new(oid, FullName::public(name))
    }
}

#[test]
fn two_tables_swap_their_names_in_either_order() {
    let swapped = [table(2, "b", "j", 0), table(4, "a", "i", 0)];
    for order in [[0, 1], [1, 0]] {
        let mut catalog = Catalog::default();
        catalog.put(table(2, "a", "i", 0));
        catalog.put(table(4, "b", "j", 0));
        order.into_iter().for_each(|at| catalog.put(swapped[at].clone()));
        assert_eq!(
            ["a", "i", "b", "j"].map(|name| catalog.oid(&FullName::public(name))),
            [4, 5, 2, 3].map(Some)
        );
        assert!(
            catalog.table(&FullName::public("i")).is_err()
                && catalog.table_with_index(&FullName::public("a")).is_none()
        );
    }
}

#[test]
fn names_storage_dependents_and_changes_follow_random_edits() {
    let (mut rng, mut catalog, mut model) =
        (fastrand::Rng::with_seed(1), Catalog::default(), BTreeMap::new());
    for round in 0..300 {
        let (earlier, earlier_model) = (catalog.clone(), model.clone());
        for step in 0..rng.usize(1..30) {
            let oid = 2 * rng.u32(1..1000);
            if rng.u8(..4) == 0 {
                catalog.remove(oid);
                model.remove(&oid);
            } else {
                let new = table(oid, &format!("t{round}_{step}"), &format!("i{round}_{step}"), rng.u32(..5));
                catalog.put(new.clone());
                model.insert(oid, new);
            }
        }
        let changed = (1..2000).filter(|oid| earlier_model.get(oid) != model.get(oid));
        assert!(earlier.changes(&catalog).map(|change| change.oid).eq(changed));
        let mut afresh = Catalog::default();
        model.values().for_each(|table| afresh.put(table.clone()));
        assert_eq!(catalog.changes(&afresh).count(), 0);
        assert!(catalog.tables().eq(afresh.tables()));
        assert_eq!((&catalog.parts, &catalog.storage), (&afresh.parts, &afresh.storage));
        assert_eq!((&catalog.needs, catalog.bytes), (&afresh.needs, afresh.bytes));
        for old in earlier_model.values() {
            let is_kept = model.get(&old.oid) == Some(old);
            assert_eq!(catalog.table_with_index(&old.name.sibling(&old.indexes[0].name)).is_some(), is_kept);
        }
    }
}
