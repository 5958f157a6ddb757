// Reads the mirror through node-postgres. ClientsIT compares what this prints.
const { Pool } = require("pg");

async function main() {
  const pool = new Pool({ connectionString: process.env.TIDEWATER_LIVE_URL });
  const text = "SELECT id, weight, booked_at, fragile, notes FROM shipments WHERE status = $1 AND id = ANY($2)";
  for (const id of [1, 3]) {
    const { rows } = await pool.query({ name: "shipment", text, values: ["booked", [id]] });
    console.log(JSON.stringify(rows));
  }
  await pool.query("DELETE FROM shipments").catch((error) => console.log(error.code));
  await pool.end();
}

main();
