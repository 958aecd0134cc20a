# The cluster at its limits, on 50 machines

## The questions

On one machine the nodes share their cores, and a zone is three processes. So these need many machines, of which 50 are the fewest with thousands of tablets and more nodes than a group has:

1. When a zone is lost, how much of the wait is the verdict, and how much the opening of tablets?
2. What gives way past the peak, and beside 32 analysts? Does draining an ill machine cure updates' p99?
3. Where does a join's time go, and do even shares fill the links?
4. What do the changes for those gain together, against `06bcda88` on the same machines?
