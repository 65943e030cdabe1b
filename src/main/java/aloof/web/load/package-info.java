/** For data engineers: uploads, loads, feeds and stored records. */
package aloof.web.load;
