/** A batch task that replaces the objects of a heap over and over. Its argument is the heap's size in MiB. */
class Heap {
    public static void main(String[] args) {
        var rows = new int[Integer.parseInt(args[0]) * 1000][];
        var random = new java.util.SplittableRandom(1);
        for (int i = 0; i < 3 * rows.length; i++) {
            var row = new int[100];
            for (int k = 0; k < row.length; k++) row[k] = random.nextInt();
            java.util.Arrays.sort(row);
            rows[i % rows.length] = row;
        }
    }
}
