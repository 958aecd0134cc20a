//! Memberships that give more than they did before 0.6.0, which brought `SET ROLE`.

use anyhow::Result;
use lg_client::Client;

/// A sentence for each role that is a member of one with powers that it lacks.
pub async fn members_with_powers(client: &mut Client) -> Result<Vec<String>> {
    let all = "SELECT quote_ident(own.rolname), quote_ident(other.rolname)
        FROM pg_catalog.pg_roles own, pg_catalog.pg_roles other
        WHERE NOT own.rolsuper AND (other.rolsuper OR other.rolcreatedb AND NOT own.rolcreatedb)
          AND CASE WHEN own.rolname <> 'pg_read_all_data' AND other.rolname <> 'pg_read_all_data'
                   THEN pg_has_role(own.rolname, other.rolname, 'MEMBER') END
        ORDER BY 1, 2";
    let describe = |row: &lg_client::Row| {
        let [own, other]: [String; 2] = [row.get(0)?, row.get(1)?];
        Ok(format!("{own} is a member of {other}, whose powers SET ROLE gives it"))
    };
    client.run(all).await?.rows.iter().map(describe).collect()
}

/// After a restore of roles that an earlier release may have saved.
pub(crate) async fn show(client: &mut Client) -> Result<()> {
    for member in members_with_powers(client).await? {
        eprintln!("{member}. Before 0.6.0 it got none of them, so revoke that unless it is meant.");
    }
    Ok(())
}
