// A batch task that builds a heap of small objects, and turns each into JSON and back. Its argument is the heap's size in MiB.
const rows = [];
for (let id = 0; id < process.argv[2] * 3000; id++) rows.push({ id, values: new Array(20).fill(id) });
for (const row of rows) {
  if (JSON.parse(JSON.stringify(row)).id !== row.id) process.exit(1);
}
