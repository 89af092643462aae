/** Fills so many MiB of its heap, as an executor does with cached blocks. Then it keeps replacing blocks, and checks each that it drops. */
public class Heap {
    static final int PER_MIB = 16, LONGS = (1 << 20) / PER_MIB / Long.BYTES;

    static long[] block(int index) {
        long[] block = new long[LONGS];
        block[0] = block[LONGS - 1] = index;
        return block;
    }

    public static void main(String[] args) throws InterruptedException {
        long began = System.nanoTime();
        long[][] blocks = new long[Integer.parseInt(args[0]) * PER_MIB][];
        for (int i = 0; i < blocks.length; i++) {
            blocks[i] = block(i);
        }
        System.out.println("filled in " + (System.nanoTime() - began) / 1_000_000 + " ms");
        for (int i = 0; blocks[i][0] == i && blocks[i][LONGS - 1] == i; i = (i + 7919) % blocks.length) {
            blocks[i] = block(i);
            Thread.sleep(5);
        }
        throw new IllegalStateException("a block has changed");
    }
}
