// Reads a table and its description through Sequelize and TypeORM.
const { Sequelize } = require("sequelize");
const { DataSource } = require("typeorm");

const url = process.argv[2];
const print = (value) => console.log(JSON.stringify(value));

async function main() {
  const sequelize = new Sequelize(url, { logging: false });
  const parcels = sequelize.define("parcel", { sent: Sequelize.DATE }, { timestamps: false });
  print(await parcels.findByPk(1));
  const columns = await sequelize.getQueryInterface().describeTable("parcels");
  print(Object.entries(columns).map(([name, column]) => `${name} ${column.type}`).sort());
  print((await sequelize.getQueryInterface().showIndex("parcels")).map((index) => index.name));
  await sequelize.close();

  const source = await new DataSource({ type: "postgres", url }).initialize();
  const table = await source.createQueryRunner().getTable("parcels");
  print(table.columns.map((column) => `${column.name} ${column.type} ${column.isPrimary}`).sort());
  print(table.foreignKeys.map((key) => key.referencedTableName));
  await source.destroy();
}

main();
